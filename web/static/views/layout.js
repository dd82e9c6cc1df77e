// The seats and gateways on the screen, and what is under the pointer.

import { createElement, getElement, setText } from "../lib/dom.js";
import { formatCount } from "../lib/format.js";
import { readBlob } from "../lib/hubs.js";
import { startPolling } from "../lib/poll.js";
import { SeatMap } from "../lib/seatmap.js";
import { Signal } from "../lib/signal.js";
import { cluster, survey, surveyOptions, venue } from "./state.js";

// A larger venue is sampled, since a screen has no room for more dots.
const maxPointCount = 100_000;
// Every pixel is copied for each frame, so a very dense screen is not used in full.
const maxPixelRatio = 1.5;
const maxLargeMarkerCount = 100;

/**
 * @typedef {object} Layout every stride-th seat of one version of the venue
 * @property {API.Venue} venue
 * @property {number} version
 * @property {number} stride
 * @property {number} pointCount
 * @property {Float32Array} positions
 * @property {Uint16Array} sectionIndexes
 */

/** @type {Signal<Layout | undefined>} */
export const layout = new Signal(undefined);
/** The layout at the present size of the window. @type {Signal<SeatMap | undefined>} */
export const seatMap = new Signal(undefined);

const canvas = getElement("picture", HTMLCanvasElement);
const viewport = getElement("picture-viewport");

/** @param {API.Venue} loaded */
async function loadLayout(loaded) {
  const stride = Math.ceil(loaded.seat_count / maxPointCount);
  const readArray = async (/** @type {string} */ name) => (await readBlob(`/v1/venue/${name}?stride=${stride}`, surveyOptions)).arrayBuffer();
  const [positions, sectionIndexes] = [new Float32Array(await readArray("positions")), new Uint16Array(await readArray("sections"))];
  const pointCount = Math.ceil(loaded.seat_count / stride);
  // If the venue was replaced meanwhile, the next poll loads the new one.
  if (positions.length === 2 * pointCount) layout.set({ venue: loaded, version: loaded.version, stride, pointCount, positions, sectionIndexes });
}

function fitSeatMap() {
  const current = layout.get();
  if (!current || viewport.clientWidth === 0) return;
  const ratio = Math.min(devicePixelRatio, maxPixelRatio);
  const gateways = current.venue.gateways ?? [];
  const map = new SeatMap(canvas, current.positions, gateways, { width: viewport.clientWidth * ratio, height: viewport.clientHeight * ratio });
  canvas.style.width = `${canvas.width / ratio}px`;
  getElement("gateway-markers").style.setProperty("--size", gateways.length > maxLargeMarkerCount ? "4px" : "7px");
  getElement("gateway-markers").replaceChildren(...gateways.map((gateway, index) => {
    const { x, y } = map.locatePoint(gateway);
    const marker = createElement("i", { title: `gateway/${index} (${gateway.id})` });
    Object.assign(marker.style, { left: `${100 * x}%`, top: `${100 * y}%` });
    return marker;
  }));
  markGateways();
  seatMap.set(map);
}

function markGateways() {
  const healthyNames = new Set(cluster.get()?.nodes.filter((node) => node.up && !node.problems?.length).map((node) => node.name));
  [...getElement("gateway-markers").children].forEach((marker, index) => marker.classList.toggle("faulty", !healthyNames.has(`gateway/${index}`)));
}

/** @param {number} seatIndex an index into the layout, or -1 */
function describeSeat(seatIndex) {
  const current = layout.get();
  if (!current) return "";
  const { seat_count: seatCount, sections, gateway_count: gatewayCount } = current.venue;
  if (seatIndex < 0) {
    const sampling = current.stride > 1 ? ` (1 in ${current.stride} drawn)` : "";
    return `${formatCount(seatCount)} seats${sampling} · ${formatCount(sections.length)} sections · ${formatCount(gatewayCount)} gateways`;
  }
  const name = sections[current.sectionIndexes[seatIndex]];
  const counts = survey.get()?.sections.find((section) => section.section === name);
  if (!counts) return `Section ${name}`;
  return `Section ${name} · ${formatCount(counts.ready)} of ${formatCount(counts.bound)} ready · ${formatCount(counts.silent)} silent · ${formatCount(counts.played_percent)}% played`;
}

const refreshLayout = startPolling("seat map", 1000, () => loadLayout(/** @type {API.Venue} */ (venue.get())),
  () => venue.get() !== undefined && venue.get()?.version !== layout.get()?.version);
venue.subscribe(refreshLayout);
layout.subscribe((current) => {
  getElement("no-venue").hidden = current !== undefined;
  setText("picture-caption", describeSeat(-1));
  fitSeatMap();
});
cluster.subscribe(markGateways);
new ResizeObserver(fitSeatMap).observe(viewport);
canvas.addEventListener("pointermove", (event) => {
  const seatIndex = seatMap.get()?.findSeat({ x: event.offsetX / canvas.clientWidth, y: event.offsetY / canvas.clientHeight });
  setText("picture-caption", describeSeat(seatIndex ?? -1));
});
canvas.addEventListener("pointerleave", () => setText("picture-caption", describeSeat(-1)));
