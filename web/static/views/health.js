// The state of every hub, aggregator, shard and gateway.

import { createBadge, createElement, getElement, setRows, setText } from "../lib/dom.js";
import { formatCount, formatMilliseconds, frameRate } from "../lib/format.js";
import { cluster, venue, view } from "./state.js";

// A table of several hundred changing rows would keep the browser, and so the GO button, busy.
const maxGatewayRowCount = 100;
const gatewayFilter = getElement("gateway-filter", HTMLInputElement);

/** @param {API.Node} node */
function getGatewayID(node) {
  return venue.get()?.gateways?.[Number(node.name.split("/")[1])]?.id;
}

/** @param {API.Node} node */
function isHealthy(node) {
  return node.up && !node.problems?.length;
}

/** @param {API.Node} node */
function createState(node) {
  if (!node.up) return createBadge("down", "critical");
  return isHealthy(node) ? createBadge("up", "good") : createElement("span", {}, createBadge("problem", "warning"), ` ${node.problems?.join("; ")}`);
}

/** Returns no details for a node that is down, since its last ones look healthy. @param {API.Node} node @returns {API.NodeDetails} */
function getDetails(node) {
  return (node.up && node.details) || {};
}

/** @param {number | undefined} value @param {number} millisecondsPerUnit */
function formatDuration(value, millisecondsPerUnit) {
  return formatMilliseconds(value === undefined ? undefined : value * millisecondsPerUnit);
}

/** @param {API.Node} node */
function describeGateway(node) {
  const { feeds, buffered_frame_count: frameCount, clock_error_ns: clockError, missing_tile_packets: missingCount, uplink } = getDetails(node);
  return [
    node.name, getGatewayID(node), createState(node), feeds?.join(", "),
    formatDuration(frameCount, 1000 / frameRate), formatDuration(clockError, 1e-6), formatCount(missingCount),
    formatMilliseconds(uplink?.oldest_queued_ms), ...[uplink?.queued, uplink?.dropped, uplink?.refused].map(formatCount),
  ];
}

function showHealth() {
  const current = cluster.get();
  if (!current || view.get() !== "health") return;
  const listNodes = (/** @type {string} */ role) => current.nodes.filter((node) => node.name.startsWith(`${role}/`));
  const upNames = new Set(current.nodes.filter((node) => node.up).map((node) => node.name));
  setRows("hubs", listNodes("hub").map((node) => [
    node.name, createState(node),
    [node.name === current.leader ? "leader" : node.voter ? "voter" : "learner", node.name === current.clock.master && "clock master"].filter(Boolean).join(", "),
    formatDuration(getDetails(node).clock_error_ns, 1e-6),
  ]));
  setRows("aggregators", listNodes("aggregator").map((node) => [
    node.name, createState(node), formatCount(current.shards.filter((shard) => shard.leader === node.name).length), formatCount(getDetails(node).gateway_count),
  ]));
  setRows("shards", current.shards.map(({ index, leader, replicas }) => {
    const upCount = replicas.filter((name) => upNames.has(name)).length;
    return [String(index), leader || createBadge("no leader", "critical"), createBadge(`${upCount} of ${replicas.length} up`, upCount === replicas.length ? "good" : "warning")];
  }));
  const gateways = listNodes("gateway")
    .filter((node) => `${node.name} ${getGatewayID(node)}`.toLowerCase().includes(gatewayFilter.value.trim().toLowerCase()))
    .sort((a, b) => Number(isHealthy(a)) - Number(isHealthy(b)));
  setRows("gateways", gateways.slice(0, maxGatewayRowCount).map(describeGateway));
  setText("gateway-overflow", gateways.length > maxGatewayRowCount ? `The first ${maxGatewayRowCount} of ${formatCount(gateways.length)} gateways` : "");
}

cluster.subscribe(showHealth);
view.subscribe(showHealth);
gatewayFilter.addEventListener("input", showHealth);
