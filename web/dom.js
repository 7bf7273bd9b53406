// Builds and updates the page. Text only ever becomes text nodes, so no name can turn into markup.

import {TERMS} from "./terms.js";

// Spells out control characters, and those that would reverse the rest of a sentence.
export const printable = text => text.replace(/[\p{Cc}\u2028-\u202e\u2066-\u2069]/gu,
  character => `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`);

function build(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== undefined && value !== false) element.setAttribute(name, value);
  }
  element.append(...present(children).map(child => (typeof child === "string" ? printable(child) : child)));
  return element;
}

const present = children => children.flat(Infinity).filter(child => child || child === 0);

export const html = (tag, attributes = {}, ...children) => build(document.createElement(tag), attributes, children);
export const svg = (tag, attributes = {}, ...children) =>
  build(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

function patch(old, fresh) {
  if (old.nodeName !== fresh.nodeName) {
    old.replaceWith(fresh);
  } else if (old.nodeType === Node.TEXT_NODE) {
    if (old.data !== fresh.data) old.data = fresh.data;
  } else if (!old.isEqualNode(fresh)) {
    old.getAttributeNames().filter(name => !fresh.hasAttribute(name)).forEach(name => old.removeAttribute(name));
    for (const {name, value} of fresh.attributes) {
      if (old.getAttribute(name) !== value) old.setAttribute(name, value);
    }
    patchChildren(old, [...fresh.childNodes]);
  }
}

function patchChildren(parent, children) {
  const old = [...parent.childNodes];
  children.forEach((child, i) => (i < old.length ? patch(old[i], child) : parent.append(child)));
  old.slice(children.length).forEach(child => child.remove());
}

// Changes only what differs, so that focus, selected text and tooltips survive each second's update.
export function show(parent, ...children) {
  patchChildren(parent, [...html("div", {}, children).childNodes]);
}

export const term = text => (TERMS.has(text) ? html("dfn", {title: TERMS.get(text), tabindex: 0}, text) : text);

export const heading = (title, note, ...controls) =>
  html("div", {class: "heading"}, html("h2", {}, term(title)),
    note && html("span", {class: "muted"}, term(note)), controls);

// One link for each [label, href, chosen].
export const choices = (label, options) =>
  html("nav", {class: "choices", "aria-label": label},
    options.map(([text, href, chosen]) => html("a", {href, "aria-current": chosen && "true"}, text)));

export const legend = entries =>
  html("ul", {class: "legend"}, entries.map(([kind, text]) => html("li", {}, html("i", {class: kind}), term(text))));

export const table = (headings, rows) =>
  html("div", {class: "scroll"}, html("table", {},
    html("thead", {}, html("tr", {}, headings.map(text => html("th", {scope: "col"}, term(text))))),
    html("tbody", {}, rows.map(cells => html("tr", {}, cells.map(cell => html("td", {}, cell)))))));

// A horizontal bar, filled to `fraction`, with any further marks on top.
export const bar = (fraction, kind, ...marks) =>
  svg("svg", {class: "bar", "aria-hidden": "true"},
    svg("rect", {class: kind, width: `${Math.max(100 * fraction, 0.5)}%`, height: "100%", rx: 2}), marks);
