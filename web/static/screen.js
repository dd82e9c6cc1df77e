// The read-only leaderboard for the venue's screens. It shows the event's totals, or with ?contest the newest contest.

import { createElement, getElement, setText } from "./lib/dom.js";
import { formatContest, formatCount, formatSeat } from "./lib/format.js";
import { readJSON, readOptionalJSON, setHubs } from "./lib/hubs.js";
import { pollErrors, sleep, startPolling } from "./lib/poll.js";
import { isSigningIn } from "./lib/session.js";
import { readEvents } from "./lib/streams.js";

const rowCount = 8;
const retryDelayMs = 300;
/** The paths of the streams that have no fresh data. @type {Set<string>} */
const stalePaths = new Set();

/** Reuses the rows, so that the bars move smoothly. @param {string} id @param {{label: string, value: number, text: string}[]} entries best first */
function showRanking(id, entries) {
  const list = getElement(id);
  while (list.children.length > entries.length) list.lastElementChild?.remove();
  entries.forEach(({ label, value, text }, index) => {
    const row = list.children[index] ?? list.appendChild(createElement("li", {}, createElement("span"), createElement("strong"), createElement("progress")));
    row.children[0].textContent = label;
    row.children[1].textContent = text;
    /** @type {HTMLProgressElement} */ (row.children[2]).value = value / (entries[0].value || 1);
  });
}

/** @param {API.LeaderboardEntry[] | null} entries */
function showSeats(entries) {
  showRanking("seats", (entries ?? []).map((entry) => ({ label: formatSeat(entry), value: entry.shakes, text: formatCount(entry.shakes) })));
}

/** @param {API.Totals} totals */
function showTotals({ shakes, sections }) {
  setText("shakes", formatCount(shakes));
  const best = (sections ?? []).sort((a, b) => b.shakes - a.shakes).slice(0, rowCount);
  showRanking("sections", best.map((entry) => ({ label: entry.section, value: entry.shakes, text: formatCount(entry.shakes) })));
}

/** @param {API.ContestResult | undefined} contest */
function showContest(contest) {
  const states = { scheduled: "get ready", open: contest?.remaining_s ? `${Math.ceil(contest.remaining_s)} s left` : "shake now", settling: "counting", final: "final" };
  setText("title", contest ? `${formatContest(contest)} · ${states[contest.state]}` : "The contest starts soon");
  setText("shakes", formatCount(contest?.shakes ?? 0));
  showSeats(contest?.entries ?? []);
  showRanking("sections", (contest?.sections ?? []).slice(0, rowCount).map(({ section, shakes_per_head: value }) => ({ label: section, value, text: value.toFixed(1) })));
}

function showConnection() {
  getElement("connection").hidden = stalePaths.size === 0 && pollErrors.get().size === 0;
}

/**
 * Follows a stream from hub to hub. Each stream starts from a linearizable read, so totals do not step back.
 * @param {string} path @param {(event: any) => void} handleEvent
 */
async function followStream(path, handleEvent) {
  const setStale = (/** @type {boolean} */ isStale) => {
    if (isStale) stalePaths.add(path);
    else stalePaths.delete(path);
    showConnection();
  };
  // The delay is random so that the screens of a failed hub do not all reconnect at once.
  for (; ; await sleep(retryDelayMs * (1 + Math.random()))) {
    if (isSigningIn()) continue;
    await readEvents(path, (event) => {
      setStale(Boolean(event.stale));
      handleEvent(event);
    }).catch(() => setStale(true));
  }
}

let hubsReadAt = -Infinity;
startPolling("hubs", 1000, async () => {
  setHubs(await readJSON("/v1/cluster"));
  hubsReadAt = performance.now();
}, () => performance.now() - hubsReadAt > 60_000);
pollErrors.subscribe(showConnection);

if (new URLSearchParams(location.search).has("contest")) {
  setText("sections-title", "Sections, shakes per head");
  startPolling("contest", 500, async () => showContest(await readOptionalJSON(`/v1/contests/latest?limit=${rowCount}`)));
} else {
  followStream("/v1/totals/stream", showTotals);
  followStream(`/v1/leaderboard/stream?limit=${rowCount}`, (/** @type {API.Leaderboard} */ { entries }) => showSeats(entries));
}
addEventListener("dblclick", () => document.documentElement.requestFullscreen());
