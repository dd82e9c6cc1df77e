// The live totals and the leaderboard.

import { setFigures, setRows, setText } from "../lib/dom.js";
import { formatCount, formatSeat } from "../lib/format.js";
import { readJSON } from "../lib/hubs.js";
import { startPolling } from "../lib/poll.js";
import { view } from "./state.js";

const isVisible = () => view.get() === "live";

/** @param {string} id @param {API.LeaderboardEntry[] | null} entries */
export function showLeaderboard(id, entries) {
  setRows(id, (entries ?? []).map((entry, index) => [String(index + 1), formatSeat(entry), formatCount(entry.shakes)]));
}

startPolling("totals", 250, async () => {
  /** @type {API.Totals} */
  const totals = await readJSON("/v1/totals");
  setText("shakes", formatCount(totals.shakes));
  setFigures("totals", {
    Bands: formatCount(totals.bands_seen),
    Worn: formatCount(totals.worn),
    "Low battery": formatCount(totals.low_battery),
    Reports: formatCount(totals.reports),
    Dropped: formatCount(totals.dropped),
    Refused: formatCount(totals.refused),
  });
}, isVisible);

startPolling("leaderboard", 1000, async () => showLeaderboard("leaderboard", (await readJSON("/v1/leaderboard?limit=8")).entries), isVisible);
