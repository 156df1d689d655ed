// Builds and updates elements. A string always becomes a text node, never markup.

/** @import { Child } from "./types.js" */
/** @typedef {Record<string, string | number | false | ((event: Event) => void)>} Attributes */

const HANDLER_NAMES = /** @type {const} */ (["onclick", "oninput", "onsubmit"]);

/**
 * @param {string} namespace
 * @returns {(selector: string, attributes?: Attributes, ...children: Child[]) => Element}
 */
function createFactory(namespace) {
  return (selector, attributes = {}, ...children) => {
    const [tagName = "", ...classNames] = selector.split(".");
    const element = document.createElementNS(namespace, tagName);
    for (const [name, value] of Object.entries(attributes)) {
      if (typeof value === "function") Reflect.set(element, name, value);
      else if (value !== false) element.setAttribute(name, String(value));
    }
    element.classList.add(...classNames);
    element.append(...children.filter((child) => child !== false && child !== null));
    return element;
  };
}

/** Creates an element from a selector such as `td.numeric`. */
export const html = createFactory("http://www.w3.org/1999/xhtml");
export const svg = createFactory("http://www.w3.org/2000/svg");

/**
 * Makes the children of `parent` equal to `nodes`. It reuses existing elements, so that an update
 * keeps the focus, the selection, typed text and scroll positions.
 * @param {Element} parent
 * @param {Node[]} nodes
 */
export function updateChildren(parent, nodes) {
  const existingNodes = [...parent.childNodes];
  for (const surplus of existingNodes.slice(nodes.length)) surplus.remove();
  nodes.forEach((node, index) => {
    const existing = existingNodes[index];
    if (!existing) parent.append(node);
    else if (existing.nodeName !== node.nodeName) existing.replaceWith(node);
    else if (existing instanceof Element && node instanceof Element) updateElement(existing, node);
    else if (existing.nodeValue !== node.nodeValue) existing.nodeValue = node.nodeValue;
  });
}

/**
 * @param {Element} target
 * @param {Element} source
 */
function updateElement(target, source) {
  if (target.id !== source.id) return target.replaceWith(source);
  for (const name of target.getAttributeNames()) {
    if (!source.hasAttribute(name)) target.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) {
    if (target.getAttribute(name) !== value) target.setAttribute(name, value);
  }
  for (const name of HANDLER_NAMES) Reflect.set(target, name, Reflect.get(source, name));
  updateChildren(target, [...source.childNodes]);
}
