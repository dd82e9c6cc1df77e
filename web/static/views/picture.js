// Fills the seat map from the selected source: the hub's output, the simulated bands, or a survey.

import { createElement, getElement, handleButtonGroup, setSelectedButton, setText } from "../lib/dom.js";
import { frameRate } from "../lib/format.js";
import { fetchOnce, readBlob } from "../lib/hubs.js";
import { sleep, startPolling } from "../lib/poll.js";
import { isSigningIn } from "../lib/session.js";
import { Signal } from "../lib/signal.js";
import { readFrames } from "../lib/streams.js";
import { layout, seatMap } from "./layout.js";
import { colorSurvey, surveyMaps, surveyRecordSize } from "./maps.js";
import { playback, surveyOptions, view } from "./state.js";

const retryDelayMs = 200;
/** @type {Record<string, string>} */
const frameTitles = { output: "Intended output", bands: "Simulated bands" };

/** A key of frameTitles or of surveyMaps. @type {Signal<string>} */
export const pictureSource = new Signal("output");

/** The newest colours, which are drawn at the screen's next refresh. @type {{rgb: Uint8Array, stride: number} | undefined} */
let colors;
let isDrawScheduled = false;
let frameCount = 0;

/** @param {typeof colors} newest */
function showColors(newest) {
  colors = newest;
  if (isDrawScheduled) return;
  isDrawScheduled = true;
  requestAnimationFrame(() => {
    isDrawScheduled = false;
    const { rgb, stride } = colors ?? { rgb: new Uint8Array(3), stride: 0 };
    seatMap.get()?.drawColors(rgb, stride);
    if (colors) frameCount++;
  });
}

/** Returns a function that reports whether the picture still shows what it shows now. */
function watchSelection() {
  const [source, current] = [pictureSource.get(), layout.get()];
  return () => pictureSource.get() === source && layout.get() === current && view.get() === "live" && !document.hidden && !isSigningIn();
}

/** @param {import("./layout.js").Layout} current @param {() => boolean} isNeeded */
async function pollSimulatedBands({ venue, stride }, isNeeded) {
  for (let nextStart = performance.now(); isNeeded(); await sleep(nextStart - performance.now())) {
    nextStart = Math.max(nextStart + 1000 / frameRate, performance.now());
    const response = await fetchOnce("/simulation/picture", { signal: AbortSignal.timeout(2000) });
    const rgb = new Uint8Array(await response.arrayBuffer());
    if (isNeeded() && rgb.length === 3 * venue.seat_count) showColors({ rgb, stride });
  }
}

async function followFrames() {
  for (; ; await sleep(retryDelayMs)) {
    const [source, current, isNeeded] = [pictureSource.get(), layout.get(), watchSelection()];
    if (!current || !isNeeded()) continue;
    try {
      if (source === "output") await readFrames(current, (rgb) => showColors({ rgb: rgb.slice(), stride: 1 }), isNeeded);
      if (source === "bands") await pollSimulatedBands(current, isNeeded);
    } catch {
      // showFrameRate reports the missing frames, and the next attempt goes to another hub.
    }
  }
}

function showFrameRate() {
  const isMoving = pictureSource.get() in frameTitles && layout.get() !== undefined;
  setText("frame-rate", !isMoving ? "" : frameCount > 0 ? `${frameCount} fps` : "no picture");
  getElement("picture").classList.toggle("stale", isMoving && frameCount === 0);
  frameCount = 0;
}

const refreshMap = startPolling("map", 2000, async () => {
  const [map, current, isNeeded] = [surveyMaps[pictureSource.get()], layout.get(), watchSelection()];
  if (!map || !current) return;
  const records = new Uint8Array(await (await readBlob(`/v1/survey/seats?stride=${current.stride}`, surveyOptions)).arrayBuffer());
  if (isNeeded() && records.length === surveyRecordSize * current.pointCount) showColors({ rgb: colorSurvey(map, records), stride: 1 });
}, () => view.get() === "live" && pictureSource.get() in surveyMaps);

pictureSource.subscribe((source) => {
  const map = surveyMaps[source];
  setSelectedButton("picture-sources", source);
  setText("picture-title", map?.title ?? frameTitles[source]);
  getElement("picture-viewport").classList.toggle("survey", map !== undefined);
  getElement("legend").replaceChildren(...(map?.classes ?? []).map(([label, color]) => {
    const swatch = createElement("i");
    swatch.style.background = color;
    return createElement("li", {}, swatch, label);
  }));
  getElement("picture").classList.remove("stale");
  showColors(undefined);
  refreshMap();
});
layout.subscribe(() => showColors(undefined));
seatMap.subscribe(() => showColors(colors));
playback.subscribe((status) => {
  getElement("blackout-badge").hidden = !status?.blackout;
  getElement("limiter-badge").hidden = !status?.flash_limiting;
});
handleButtonGroup("picture-sources", (source) => pictureSource.set(source));
setInterval(showFrameRate, 1000);
followFrames();
