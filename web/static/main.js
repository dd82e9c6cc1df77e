// The page: the crowd's picture, the totals and the leaderboard.

import { ResponseError, readBytes, readJSON, setToken, takeTokenFromLocation } from "./api.js";
import { Picture } from "./picture.js";

const frameIntervalMs = 1000 / 30;
const retryIntervalMs = 500;
const numberFormat = new Intl.NumberFormat();
const totalNames = ["shakes", "reports", "bands_seen", "worn", "low_battery", "dropped", "refused"];

const simulatedSource = { path: "/simulation/picture", label: "Simulated bands" };
const intendedSource = { path: "/v1/frame", label: "Intended output" };
let source = simulatedSource;
/** @type {Picture | undefined} */
let picture;
let venueVersion = 0;
/** The last error of each update that is failing. @type {Map<Function, string>} */
const errors = new Map();

/** @param {string} id */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

async function updateVenue() {
  const venue = await readJSON("/v1/venue");
  if (venue.version === venueVersion) return;
  const positions = new Float32Array(await readBytes("/v1/venue/positions"));
  picture = new Picture(/** @type {HTMLCanvasElement} */ (getElement("picture")), positions, venue.bounds_m);
  venueVersion = venue.version;
  getElement("venue-summary").textContent =
    `${numberFormat.format(venue.seat_count)} seats, ${venue.sections.length} sections, ${venue.gateway_count} gateways`;
}

async function updatePicture() {
  if (!picture) return;
  try {
    const rgb = new Uint8Array(await readBytes(source.path));
    if (rgb.length === 3 * picture.seatCount) picture.drawFrame(rgb);
    getElement("picture-source").textContent = source.label;
  } catch (error) {
    if (source !== simulatedSource || !(error instanceof ResponseError) || error.status !== 404) throw error;
    source = intendedSource; // Only the demo has simulated bands.
  }
}

async function updateTotals() {
  const totals = await readJSON("/v1/totals");
  getElement("event").textContent = `of event ${totals.event}`;
  for (const name of totalNames) getElement(name).textContent = numberFormat.format(totals[name]);
}

async function updateLeaderboard() {
  /** @type {{entries: {section: string, row: string, seat: string, shakes: number}[]}} */
  const { entries } = await readJSON("/v1/leaderboard?limit=10");
  const rows = entries.map((entry, index) => {
    const row = document.createElement("tr");
    for (const text of [String(index + 1), entry.section, entry.row, entry.seat, numberFormat.format(entry.shakes)]) {
      row.insertCell().textContent = text;
    }
    return row;
  });
  getElement("leaderboard").replaceChildren(...rows);
}

/**
 * Calls update for as long as the page is open, never twice at once, and not while the page is hidden.
 * @param {() => Promise<void>} update
 * @param {number} intervalMs
 */
async function repeatUpdate(update, intervalMs) {
  for (;;) {
    let nextStart = performance.now() + intervalMs;
    try {
      if (!document.hidden && !signInDialog.open) await update();
      errors.delete(update);
    } catch (error) {
      if (error instanceof ResponseError && error.status === 401) signInDialog.showModal();
      errors.set(update, error instanceof Error ? error.message : String(error));
      nextStart = performance.now() + retryIntervalMs;
    }
    getElement("error").textContent = errors.values().next().value ?? "";
    await new Promise((resolve) => setTimeout(resolve, nextStart - performance.now()));
  }
}

const signInDialog = /** @type {HTMLDialogElement} */ (getElement("sign-in"));
signInDialog.addEventListener("submit", () => setToken(/** @type {HTMLInputElement} */ (getElement("token")).value));
takeTokenFromLocation();
repeatUpdate(updateVenue, 2000);
repeatUpdate(updatePicture, frameIntervalMs);
repeatUpdate(updateTotals, 200);
repeatUpdate(updateLeaderboard, 500);
