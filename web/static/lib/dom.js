// Builds elements. Strings always become text nodes, never markup.

/** @typedef {Node | string | false | undefined} Child */

/**
 * @template {HTMLElement} [T=HTMLElement]
 * @param {string} id
 * @param {new () => T} [type] the class that the element must have
 * @returns {T}
 */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof (type ?? HTMLElement))) throw new Error(`the page has no ${type?.name ?? "element"} with id ${id}`);
  return /** @type {T} */ (element);
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {NoInfer<Partial<HTMLElementTagNameMap[Tag]>>} [properties]
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.filter((child) => child !== false && child !== undefined));
  return element;
}

/** @param {string} label @param {() => void} handleClick @param {string} [className] */
export function createButton(label, handleClick, className = "") {
  return createElement("button", { type: "button", className, onclick: handleClick }, label);
}

/** @param {string} label @param {"good" | "warning" | "critical" | "neutral"} severity */
export function createBadge(label, severity) {
  return createElement("span", { className: `badge ${severity}` }, label);
}

/** @param {string} id @param {string} text */
export function setText(id, text) {
  const element = getElement(id);
  if (element.textContent !== text) element.textContent = text;
}

/**
 * Replaces only the children of parent that differ, so that a refresh does not disturb focus, a selection or a click.
 * A child that looks the same keeps its old event handlers.
 * @param {Element} parent
 * @param {Element[]} children
 */
export function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const previous = parent.children[index];
    if (!previous) parent.append(child);
    else if (!previous.isEqualNode(child)) previous.replaceWith(child);
  });
  while (parent.children.length > children.length) parent.lastElementChild?.remove();
}

/** Sets the rows of the table body with the given id. @param {string} id @param {Child[][]} rows */
export function setRows(id, rows) {
  updateChildren(getElement(id), rows.map((cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)))));
}

/** Sets the terms and values of a description list. @param {string} id @param {Record<string, string>} figures */
export function setFigures(id, figures) {
  updateChildren(getElement(id), Object.entries(figures).map(([term, value]) =>
    createElement("div", {}, createElement("dt", {}, term), createElement("dd", {}, value))));
}

/** Marks the button of a group whose value is selected. @param {string} id @param {string} selected */
export function setSelectedButton(id, selected) {
  for (const button of getElement(id).querySelectorAll("button")) button.ariaPressed = String(button.value === selected);
}

/** Calls handle with the value of any button in a group that is clicked. @param {string} id @param {(value: string) => void} handle */
export function handleButtonGroup(id, handle) {
  getElement(id).addEventListener("click", (event) => {
    const button = event.target instanceof Element && event.target.closest("button");
    if (button) handle(button.value);
  });
}
