// The demo's failure buttons. A real hub has no /simulation/ paths, and then this view stays hidden.

import { runAction } from "../lib/actions.js";
import { createElement, getElement, handleButtonGroup, updateChildren } from "../lib/dom.js";
import { fetchOnce, ResponseError } from "../lib/hubs.js";
import { startPolling } from "../lib/poll.js";
import { pictureSource } from "./picture.js";
import { cluster, view } from "./state.js";

const panel = getElement("simulation");
let isUnavailable = false;

/** @param {string} path @param {string} method */
async function requestFaults(path, method) {
  const response = await fetchOnce(path, { method, signal: AbortSignal.timeout(5000) });
  /** @type {{faults: API.SimulatedFault[]}} */
  const { faults } = await response.json();
  updateChildren(getElement("faults"), faults.map(({ name, label, active }) =>
    createElement("button", { type: "button", value: name, disabled: active, className: active ? "active" : "" }, label)));
}

startPolling("simulated failures", 1000, async () => {
  try {
    await requestFaults("/simulation/faults", "GET");
  } catch (error) {
    isUnavailable = error instanceof ResponseError && error.status < 500;
    if (!panel.hidden) throw error;
    return;
  }
  if (panel.hidden) pictureSource.set("bands");
  panel.hidden = getElement("bands-source").hidden = false;
}, () => !isUnavailable && cluster.get() !== undefined && view.get() === "live");

handleButtonGroup("faults", (name) => runAction(() => requestFaults(`/simulation/faults/${encodeURIComponent(name)}`, "POST")));
