// The hub's alerts: the most severe in the live view, and all of them under Health.

import { createElement, getElement, setText, updateChildren } from "../lib/dom.js";
import { cluster } from "./state.js";

const maxLiveAlertCount = 2;

/** @param {API.Alert} alert */
function createAlert({ severity, node, message, action }) {
  return createElement("li", { className: `alert ${severity}` },
    createElement("strong", {}, node && !message.includes(node) ? `${node}: ${message}` : message),
    createElement("span", {}, action));
}

cluster.subscribe((current) => {
  if (!current) return;
  const alerts = (current.alerts ?? []).toSorted((a, b) => Number(b.severity === "critical") - Number(a.severity === "critical"));
  for (const [id, limit] of Object.entries({ "live-alerts": maxLiveAlertCount, "all-alerts": Infinity })) {
    const items = alerts.slice(0, limit).map(createAlert);
    if (alerts.length > limit) items.push(createElement("li", {}, createElement("a", { href: "#health" }, `${alerts.length - limit} more`)));
    if (alerts.length === 0) {
      const summary = current.ready ? "Every node is healthy" : `Not ready: ${current.problems?.[0]}`;
      items.push(createElement("li", { className: `alert ${current.ready ? "good" : "warning"}` }, summary));
    }
    updateChildren(getElement(id), items);
  }
  setText("alert-count", alerts.length > 0 ? String(alerts.length) : "");
  getElement("alert-count").className = `count ${alerts[0]?.severity ?? ""}`;
});
