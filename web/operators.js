// The operator graph, top to bottom along the flow of messages, coloured by share of the path.

import {heat} from "./culprit.js";
import {heading, html, svg} from "./dom.js";
import {shapeAround} from "./shape.js";
import {isFinding, percent, plural, shorten} from "./words.js";

const MAX_OPERATORS = 16, MAX_IN_ROW = 3, MAX_PARTS = 5;
const BOX = 34, LINE = 14, GAP = 20, SIDE = 20, CAPTION = 10;

// Flink joins the names of a chain's operators.
function partsOf(op) {
  const parts = op.split(" -> ");
  return parts.length > MAX_PARTS ? [...parts.slice(0, MAX_PARTS - 2), "…", parts.at(-1)] : parts;
}

const heightOf = ({op}) => BOX + LINE * (partsOf(op).length - 1);

// Each operator's depth. Edges are taken heaviest first, and one that would close a loop does not count.
function depths(operators, edges) {
  const parents = new Map(operators.map(({op}) => [op, []]));
  const depth = new Map(operators.map(({op}) => [op, 0]));
  const above = (op, seen = new Set()) =>
    (seen.has(op) ? seen : parents.get(op).reduce((all, parent) => above(parent, all), seen.add(op)));
  for (const edge of [...edges].sort((a, b) => b.traffic - a.traffic)) {
    if (!above(edge.from_op).has(edge.to_op)) parents.get(edge.to_op).push(edge.from_op);
  }
  for (let pass = 0; pass < operators.length; ++pass) {
    parents.forEach((ops, op) => depth.set(op, Math.max(0, ...ops.map(parent => depth.get(parent) + 1))));
  }
  return depth;
}

// An operator with no messages could be anywhere in the flow, so those are `loose`, and set apart at the foot.
function layOut(operators, edges, loose, width) {
  const depth = depths(operators, edges);
  loose.forEach(op => depth.set(op, operators.length));
  const rows = [];
  for (const operator of [...operators].sort((a, b) => depth.get(a.op) - depth.get(b.op) || a.op.localeCompare(b.op))) {
    const row = rows[rows.length - 1];
    if (row && row.length < MAX_IN_ROW && depth.get(row[0].op) === depth.get(operator.op)) row.push(operator);
    else rows.push([operator]);
  }
  return new Map(rows.flatMap((row, level) => row.map((operator, i) => {
    const cell = Math.min((width - 2 * SIDE) / row.length, 250);
    const middle = width / 2 + (i + 0.5 - row.length / 2) * cell;
    const above = rows.slice(0, level).reduce((sum, higher) => sum + Math.max(...higher.map(heightOf)) + GAP, 0);
    const top = 2 + above + (loose.includes(operator.op) ? CAPTION : 0);
    return [operator.op, {...operator, level, middle, half: cell / 2 - 4, top, height: heightOf(operator)}];
  })));
}

// An edge to the next row goes straight down. A longer one goes round the right, and one that goes back round the left.
function arrow(from, to, traffic) {
  let line, head;
  if (to.level === from.level + 1) {
    const bend = to.top - GAP / 2;
    line = `M${[from.middle, from.top + from.height]}` +
      `C${[from.middle, bend, to.middle, bend - 6, to.middle, to.top - 5]}`;
    head = `M${to.middle} ${to.top}l-4 -6h8z`;
  } else {
    const side = to.level > from.level ? 1 : -1;
    const [start, end] = [from, to].map(box => [box.middle + side * box.half, box.top + box.height / 2]);
    const out = side * (Math.max(side * start[0], side * end[0]) + SIDE + 4);
    line = `M${start}C${out} ${start[1]} ${out} ${end[1]} ${end[0] + side * 5} ${end[1]}`;
    head = `M${end}l${side * 6} -4v8z`;
  }
  const amount = traffic > 0 ? `: ${percent(traffic)} of messages` : "";
  return svg("g", {class: "edge"}, svg("title", {}, `${from.op} → ${to.op}${amount}`),
    svg("path", {d: line, fill: "none", "stroke-width": 1 + 3 * traffic}), svg("path", {d: head}));
}

function node({op, share, workers, busy, middle, half, top, height}, blamed) {
  const detail = workers > 0 ? `${percent(busy)} busy, ${plural(workers, "worker")}` : "did not run";
  const [first, ...chained] = partsOf(op), room = Math.floor(half / 3.6);
  return svg("g", {class: `operator ${heat(share)}${blamed ? " blamed" : ""}`},
    svg("title", {}, `${op}: ${percent(share)} of the path; ${detail}`),
    svg("rect", {x: middle - half, y: top, width: 2 * half, height, rx: 6}),
    svg("text", {x: middle - half + 8, y: top + 15, class: "name"}, shorten(first || "(unnamed)", room - 6)),
    chained.map((part, i) =>
      svg("text", {x: middle - half + 8, y: top + 15 + (i + 1) * LINE, class: "name"}, shorten(`→ ${part}`, room - 2))),
    svg("text", {x: middle + half - 8, y: top + 15, class: "name", "text-anchor": "end"}, percent(share)),
    svg("text", {x: middle - half + 8, y: top + height - 6},
      detail.length * 3 < half ? detail : `${percent(busy)} busy`));
}

export function operatorsCard({report}, width) {
  const {operators: all, edges: allEdges} = shapeAround(report), {verdict} = report;
  const operators = all.slice(0, MAX_OPERATORS);
  const title = heading("Operators",
    `${all.length > MAX_OPERATORS ? `top ${MAX_OPERATORS} ` : ""}by share of the path`);
  if (!operators.some(({workers}) => workers > 0)) {
    return [title, html("p", {class: "muted"}, "No operator ran in this second.")];
  }
  const drawn = op => operators.some(operator => operator.op === op);
  const edges = allEdges.filter(edge => edge.from_op !== edge.to_op && drawn(edge.from_op) && drawn(edge.to_op));
  const loose = allEdges.length === 0 ? [] : operators.map(({op}) => op)
    .filter(op => !allEdges.some(edge => edge.from_op === op || edge.to_op === op));
  const boxes = layOut(operators, edges, loose, width);
  const looseTop = Math.min(...loose.map(op => boxes.get(op).top));
  const height = Math.max(...[...boxes.values()].map(box => box.top + box.height)) + 2;
  const label = operators.map(({op, share}) => `${op} ${percent(share)}`).join(", ");
  return [title, svg("svg", {width, height, role: "img", "aria-label": label},
    loose.length > 0 && svg("text", {class: "tick", x: width / 2, y: looseTop - 6},
      "Few messages or none go to or from these"),
    edges.map(edge => arrow(boxes.get(edge.from_op), boxes.get(edge.to_op), edge.traffic)),
    [...boxes.values()].map(operator => node(operator, isFinding(verdict.kind) && verdict.op === operator.op)))];
}
