// Formats numbers and names for display.

export const frameRate = 30;

const integerFormat = new Intl.NumberFormat(undefined, { maximumFractionDigits: 0 });

/** @param {number | undefined} value */
export function formatCount(value) {
  return value === undefined ? "–" : integerFormat.format(value);
}

/** @param {number | undefined} milliseconds */
export function formatMilliseconds(milliseconds) {
  if (milliseconds === undefined) return "–";
  return `${milliseconds > 0 && milliseconds < 10 ? milliseconds.toFixed(2) : formatCount(milliseconds)} ms`;
}

/** Names a seat, or a band in a standing zone. @param {API.Seat} seat */
export function formatSeat({ section, row, seat, band_id: bandID }) {
  return [section, row && `row ${row}`, seat && `seat ${seat}`, !row && !seat && bandID && `band ${bandID}`].filter(Boolean).join(" · ");
}

/** @param {API.Event} event */
export function formatEvent({ number, name }) {
  return name || `Event ${number}`;
}

/** @param {API.Contest} contest */
export function formatContest({ id, name }) {
  return name || `Contest ${id}`;
}

/** @param {unknown} error */
export function formatError(error) {
  return error instanceof Error ? error.message : String(error);
}

/** Returns a cue's layers, bottom to top, whichever way it was written. @param {API.Cue} cue @returns {API.Layer[]} */
export function listLayers({ effect, params, sections, opacity, blend, layers = [] }) {
  return effect ? [{ effect, params, sections, opacity, blend }, ...layers] : layers;
}

/** Summarises a cue's effects and timing in one line. @param {API.Cue} cue */
export function formatCueSummary(cue) {
  return [
    listLayers(cue).map((layer) => layer.effect).join(" + "),
    cue.fade && `fade ${cue.fade} s`,
    cue.follow !== undefined && `follow ${cue.follow} s`,
    cue.auto_continue !== undefined && `auto ${cue.auto_continue} s`,
    cue.next && `then ${cue.next}`,
    cue.timecode,
  ].filter(Boolean).join(" · ");
}
