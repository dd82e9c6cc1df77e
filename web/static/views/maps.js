// Turns the survey of the bands into colours. Each seat has four bytes: flags, battery, frames played and shake energy.

const boundFlag = 1;
const seenFlag = 2;
const silentFlag = 4;
const wornFlag = 8;
const lockedFlag = 16;
const pendingFlag = 32;
export const surveyRecordSize = 4;

/**
 * @typedef {object} SurveyMap
 * @property {string} title
 * @property {[label: string, color: string][]} classes
 * @property {(flags: number, battery: number, played: number, energy: number) => number} classify returns an index into classes
 */

// Faults are bright and healthy seats are dim, so that a bad section stands out without relying on hue.
const [healthy, degraded, failed] = ["#1f6f78", "#ffb84d", "#ff4d6a"];
/** @type {[string, string]} */
const unknownClass = ["No recent report", "#3a4052"];

/** @param {number} flags */
function isReporting(flags) {
  return (flags & (seenFlag | silentFlag)) === seenFlag;
}

/** Returns the number of limits that value reaches. @param {number} value @param {number[]} limits */
function countReached(value, ...limits) {
  return limits.reduce((count, limit) => count + Number(value >= limit), 0);
}

/** @type {Record<string, SurveyMap | undefined>} */
export const surveyMaps = {
  playout: {
    title: "Frames played, as bands report it",
    classes: [unknownClass, ["Under 50% or no clock", failed], ["50–94%", degraded], ["95% or more", healthy]],
    classify: (flags, _battery, played) => (!isReporting(flags) ? 0 : flags & lockedFlag ? 1 + countReached(played, 50, 95) : 1),
  },
  silent: {
    title: "Silent bands",
    classes: [["No band", unknownClass[1]], ["Never heard", "#b48cff"], ["Silent", failed], ["Address pending", degraded], ["Reporting", healthy]],
    classify: (flags) => (!(flags & boundFlag) ? 0 : !(flags & seenFlag) ? 1 : flags & silentFlag ? 2 : flags & pendingFlag ? 3 : 4),
  },
  battery: {
    title: "Battery",
    classes: [unknownClass, ["Under 20%", failed], ["20–49%", degraded], ["50% or more", healthy]],
    classify: (flags, battery) => (isReporting(flags) ? 1 + countReached(battery, 20, 50) : 0),
  },
  worn: {
    title: "Worn",
    classes: [unknownClass, ["Not worn", degraded], ["Worn", healthy]],
    classify: (flags) => (!isReporting(flags) ? 0 : flags & wornFlag ? 2 : 1),
  },
  shakes: {
    title: "Shakes a second",
    classes: [unknownClass, ["Under 0.5", "#2a2466"], ["0.5–2", "#8a35a8"], ["2–4", "#f0566e"], ["4 or more", "#ffd866"]],
    // The energy is 16 times the rate.
    classify: (flags, _battery, _played, energy) => (isReporting(flags) ? 1 + countReached(energy, 8, 32, 64) : 0),
  },
};

/** Returns three bytes for each record. @param {SurveyMap} map @param {Uint8Array} records */
export function colorSurvey({ classes, classify }, records) {
  const palette = classes.map(([, color]) => [1, 3, 5].map((start) => parseInt(color.slice(start, start + 2), 16)));
  const rgb = new Uint8Array((3 * records.length) / surveyRecordSize);
  for (let source = 0, target = 0; source < records.length; source += surveyRecordSize, target += 3) {
    rgb.set(palette[classify(records[source], records[source + 1], records[source + 2], records[source + 3])], target);
  }
  return rgb;
}
