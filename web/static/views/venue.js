// Imports the venue, and lights it so that a crew can verify the map in the room.

import { confirmAction, encodeUpload, handleClick, handleSubmit, readFields } from "../lib/actions.js";
import { createElement, getElement, setText } from "../lib/dom.js";
import { formatCount, formatSeat } from "../lib/format.js";
import { bulkOptions, readJSON, sendCommand } from "../lib/hubs.js";
import { refreshCluster, venue } from "./state.js";

const maxExampleCount = 3;

/** @param {API.Venue} loaded */
function describeVenue({ seat_count: seatCount, sections, gateway_count: gatewayCount, bounds_m: [minX, minY, maxX, maxY] }) {
  const size = `${formatCount(maxX - minX)} × ${formatCount(maxY - minY)} m`;
  return `${formatCount(seatCount)} seats in ${formatCount(sections.length)} sections, ${formatCount(gatewayCount)} gateways, ${size}`;
}

/** @param {Record<string, string>} fields */
function encodeVenue(fields) {
  if (Boolean(fields.stage_x) !== Boolean(fields.stage_y)) throw new Error("Give both coordinates of the stage, or neither");
  return encodeUpload({ seats_file: "seats-file", gateways_file: "gateways-file" }, {
    import: {
      unit: fields.unit || undefined,
      encoding: fields.encoding || undefined,
      decimal_mark: fields.decimal_mark || undefined,
      flip_x: "flip_x" in fields,
      flip_y: "flip_y" in fields,
      rotation_degrees: Number(fields.rotation_degrees),
      stage: fields.stage_x ? [Number(fields.stage_x), Number(fields.stage_y)] : undefined,
    },
    radio: { ...venue.get()?.radio, range_m: Number(fields.range_m), loss: Number(fields.loss_percent) / 100, downlink_kbps: Number(fields.downlink_kbps) },
  });
}

/** @param {Record<string, string>} fields */
async function importVenue(fields) {
  if (venue.get() && !(await confirmAction("Replace the venue", "Bands whose seat changes are dark until their new address reaches them."))) return;
  const imported = await sendCommand("PUT", "/v1/venue", await encodeVenue(fields), bulkOptions);
  refreshCluster();
  return `Imported ${describeVenue(imported)}`;
}

async function checkVenue() {
  const hasFiles = Boolean(getElement("seats-file", HTMLInputElement).value);
  /** @type {API.VenueReport} */
  const report = await readJSON("/v1/venue/check", hasFiles ? { ...bulkOptions, method: "POST", body: await encodeVenue(readFields("venue-form")) } : bulkOptions);
  const findings = {
    "are out of every gateway's reach": report.coverage?.uncovered,
    "depend on one gateway": report.coverage?.single_gateway,
    "share a position with another": report.duplicate_positions,
  };
  const items = Object.entries(findings).flatMap(([problem, finding]) => (finding?.seat_count
    ? createElement("li", { className: "alert warning" },
      createElement("strong", {}, `${formatCount(finding.seat_count)} seats ${problem}`),
      ...finding.examples.slice(0, maxExampleCount).map((seat) => createElement("span", {}, formatSeat(seat))))
    : []));
  const summary = `${hasFiles ? "In the files" : "In the loaded venue"}, two or more gateways reach all ${formatCount(report.seat_count)} seats`;
  getElement("venue-findings").replaceChildren(...(items.length > 0 ? items : [createElement("li", { className: "alert good" }, summary)]));
}

/** @param {string} effect @param {Record<string, string>} [params] */
async function fireTestLook(effect, params) {
  await sendCommand("POST", "/v1/cues", { effect, params, exclusive: true });
  return effect === "blackout" ? "The test look is off" : "The test look is on the crowd";
}

venue.subscribe((loaded) => {
  setText("venue-summary", loaded ? describeVenue(loaded) : "No venue is loaded");
  if (!loaded) return;
  getElement("identify-gateway").replaceChildren(...(loaded.gateways ?? []).map(({ id }, index) => new Option(`${id} (gateway/${index})`, id)));
  const { range_m: range, loss, downlink_kbps: kbps } = loaded.radio;
  for (const [id, value] of Object.entries({ "radio-range": range, "radio-loss": Number((100 * loss).toFixed(6)), "radio-kbps": kbps })) {
    getElement(id, HTMLInputElement).defaultValue = String(value);
  }
});
handleSubmit("venue-form", importVenue);
handleClick("check-venue", checkVenue);
getElement("venue-form").addEventListener("change", () => getElement("venue-findings").replaceChildren());
handleClick("chase", () => fireTestLook("chase"));
handleSubmit("identify-form", ({ gateway }) => fireTestLook("identify", { gateway }));
handleClick("end-test", () => fireTestLook("blackout"));
