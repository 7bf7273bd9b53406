// Where in the code the critical path is: a flame graph of one window, and the finding's own stack.

import {heading, html, legend, svg} from "./dom.js";
import {percent, plural} from "./words.js";

const ROW = 19, CHARACTER = 6.6, PADDING = 4;
const LEAST_FOLDED = 3;

const node = name => ({name, share: 0, children: new Map()});

function callTree({frames, stacks}) {
  const root = node("");
  for (const {op, dependency, frames: places, share} of stacks) {
    let at = root;
    at.share += share;
    for (const name of [op || "work", dependency && `wait for ${dependency}`, ...places.map(place => frames[place])]) {
      if (name === undefined) continue;
      if (!at.children.has(name)) at.children.set(name, node(name));
      at = at.children.get(name);
      at.share += share;
    }
  }
  return root;
}

// Calls that only pass all their time on, as an engine's own do, take one row. The last of them keeps its own.
function folded(first, isKept) {
  const passed = [];
  let last = first;
  for (let [only] = last.children.values(); only && only.share === last.share && !isKept(last);
    [only] = last.children.values()) {
    passed.push(last.name);
    last = only;
  }
  if (passed.length < LEAST_FOLDED) return first;
  return {name: plural(passed.length, "call"), passed, share: first.share, children: new Map([[last.name, last]])};
}

// The end of a frame has its file and line, so that is what stays.
function fitted(text, width) {
  const room = Math.floor((width - 2 * PADDING) / CHARACTER);
  return text.length <= room ? text : room > 3 && `…${text.slice(1 - room)}`;
}

function layOut(root, isKept) {
  const boxes = [];
  const place = (parent, start, row) => {
    for (const child of [...parent.children.values()].sort((a, b) => (a.name < b.name ? -1 : 1))) {
      const shown = row === 0 ? child : folded(child, isKept);
      boxes.push({...shown, start, row});
      place(shown, start, row + 1);
      start += child.share;
    }
  };
  place(root, 0, 0);
  return boxes;
}

function flameGraph({profile, verdict}, width) {
  const root = callTree(profile);
  const isBlamed = ({name}) => name === verdict.line || name === `remote ${verdict.remote}`;
  const boxes = layOut(root, isBlamed);
  const height = ROW * (1 + Math.max(...boxes.map(({row}) => row)));
  const draw = box => {
    const [x, y, length] = [box.start / root.share * width, box.row * ROW, box.share / root.share * width];
    const paint = isBlamed(box) ? "culprit" : box.row === 0 ? "run" : box.passed ? "input" : "heat-2";
    return svg("g", {class: paint},
      svg("title", {}, `${(box.passed || [box.name]).join(" → ")}: ${percent(box.share)} of the path`),
      svg("rect", {x, y, width: Math.max(length - 1, 0.5), height: ROW - 1, rx: 2}),
      svg("text", {x: x + PADDING, y: y + 13}, fitted(box.name, length)));
  };
  return [
    heading("Code on the critical path", `${percent(root.share)} of this second; each call is under its caller`),
    svg("svg", {class: "flame", width, height, role: "img", "aria-label": "A flame graph of the critical path"},
      boxes.map(draw)),
    legend([["run", "an operator"], ["heat-2", "a call"], ["input", "calls that pass all their time on"],
      ...boxes.some(isBlamed) ? [["culprit", "what sets the culprit apart"]] : []]),
  ];
}

const ownStack = ({stack, line}) => [
  heading("The culprit's stack", "innermost call first"),
  html("ol", {class: "stack scroll"}, stack.map(frame => html("li", {class: frame === line && "bad"}, frame))),
];

export const hasCode = ({profile, verdict}) => Boolean(profile || verdict.stack);

export const codeCard = ({report}, width) =>
  [report.profile && flameGraph(report, width), report.verdict.stack && ownStack(report.verdict)];
