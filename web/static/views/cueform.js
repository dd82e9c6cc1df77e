// The form for one cue and its layers.

import { createButton, createElement } from "../lib/dom.js";
import { createFields } from "../lib/fields.js";
import { listLayers } from "../lib/format.js";
import { mediaNames } from "./media.js";
import { venue } from "./state.js";

/** @typedef {import("../lib/fields.js").Field} Field */

/** @type {Field[]} */
const cueFields = [
  { key: "number", label: "Number", type: "text" },
  { key: "label", label: "Label", type: "text", isWide: true },
  { key: "fade", label: "Fade (s)", type: "number", hint: "0" },
  { key: "follow", label: "Follow (s after the fade)", type: "number", hint: "wait for GO" },
  { key: "auto_continue", label: "Auto-continue (s after start)", type: "number", hint: "wait for GO" },
  { key: "next", label: "Next cue", type: "text", hint: "the following one" },
  { key: "timecode", label: "Timecode", type: "text", hint: "HH:MM:SS:FF" },
  { key: "exclusive", label: "Replace earlier cues", type: "flag" },
];

/** @returns {Record<string, Omit<Field, "key"> | undefined>} */
function describeParams() {
  return {
    color: { label: "Colour", type: "color", hint: "default" },
    colors: { label: "Palette (instead of colour)", type: "list", hint: "#ff2d78, #19c8ff", isWide: true },
    background: { label: "Background", type: "color", hint: "default" },
    speed: { label: "Speed (per second)", type: "number", hint: "default" },
    tempo: { label: "Tempo (per minute)", type: "number", hint: "instead of speed" },
    direction: { label: "Direction", type: "choice", choices: ["clockwise", "counterclockwise", "outward", "inward", "east", "west", "north", "south"] },
    repeat: { label: "Cycles across the venue", type: "number", hint: "default" },
    density: { label: "Density (0 to 1)", type: "number", hint: "default" },
    text: { label: "Text", type: "text", isWide: true },
    mapping: { label: "Mapping", type: "choice", choices: ["top", "unrolled"] },
    media: { label: "Media", type: "choice", choices: mediaNames.get(), hint: "choose" },
    fit: { label: "Fit", type: "choice", choices: ["contain", "cover", "stretch"] },
    loop: { label: "Loop", type: "choice", choices: [true, false] },
    target: { label: "Target", type: "choice", choices: ["seat", "section"] },
    gateway: { label: "Gateway", type: "choice", choices: venue.get()?.gateways?.map((gateway) => gateway.id), hint: "choose" },
  };
}

/** Returns cue with all of its layers in the layers key, which is how the form edits it. @param {API.Cue} cue @returns {API.Cue} */
export function expandCue(cue) {
  return { ...cue, effect: undefined, params: undefined, sections: undefined, opacity: undefined, blend: undefined, layers: listLayers(cue) };
}

/** Returns an expanded cue with its first layer inline, which makes a shorter show file. @param {API.Cue} cue @returns {API.Cue} */
export function collapseCue({ layers = [], ...cue }) {
  return { ...cue, ...layers[0], layers: layers.length > 1 ? layers.slice(1) : undefined };
}

/**
 * Fills container with the form of an expanded cue, which it edits in place.
 * @param {HTMLElement} container
 * @param {API.Cue} cue
 * @param {API.Effect[]} effects
 * @param {() => void} handleChange
 */
export function showCueForm(container, cue, effects, handleChange) {
  const layers = cue.layers ?? [];
  const params = describeParams();
  const listParams = (/** @type {API.Layer} */ layer) => effects.find((effect) => effect.name === layer.effect)?.params ?? [];
  const rebuild = () => {
    handleChange();
    showCueForm(container, cue, effects, handleChange);
  };
  /** @type {Field[]} */
  const layerFields = [
    { key: "effect", label: "Effect", type: "choice", choices: effects.map((effect) => effect.name), isRequired: true },
    { key: "sections", label: "Sections", type: "list", hint: "the whole venue" },
    { key: "opacity", label: "Opacity (0 to 1)", type: "number", hint: "1" },
    { key: "blend", label: "Blend", type: "choice", choices: ["add", "multiply"], hint: "over" },
  ];
  const layerForms = layers.map((layer, index) => {
    const handleLayerChange = (/** @type {string} */ key) => {
      if (key !== "effect") return handleChange();
      layer.params = Object.fromEntries(Object.entries(layer.params ?? {}).filter(([name]) => listParams(layer).includes(name)));
      rebuild();
      container.querySelectorAll("fieldset")[index].querySelector("select")?.focus();
    };
    /** @type {Field[]} */
    const paramFields = listParams(layer).map((key) => ({ key, label: key, type: "text", ...params[key] }));
    return createElement("fieldset", {},
      createElement("legend", {}, `Layer ${index + 1}`),
      createFields(layerFields, layer, handleLayerChange),
      createFields(paramFields, (layer.params ??= {}), handleChange),
      layers.length > 1 && createButton("Remove layer", () => {
        layers.splice(index, 1);
        rebuild();
      }, "quiet"));
  });
  container.replaceChildren(createFields(cueFields, cue, handleChange), ...layerForms, createButton("Add a layer on top", () => {
    layers.push({ effect: "sparkle", blend: "add" });
    rebuild();
  }));
}
