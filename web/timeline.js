// Path shares over time, with incidents and partial windows marked. It is also the page's scrubber.

import {aboutLinks} from "./culprit.js";
import {choices, heading, html, legend, svg} from "./dom.js";
import {go, link} from "./place.js";
import {source} from "./source.js";
import {KINDS, dated, isFinding, minute, second} from "./words.js";

const SPANS = [["5 min", 300], ["1 hour", 3600], ["1 day", 86400]];
const LEAST_SPAN = 60;
const TICK_SECONDS = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 10800, 21600, 43200, 86400];
const TOP = 20, PLOT = 96, STRIP = 7, HEIGHT = TOP + PLOT + STRIP + 24;
const LABEL_PIXELS = 11.5;  // as in style.css
const DRAG_PIXELS = 8;
const ruler = document.createElement("canvas").getContext("2d");
const LAYERS = [["run", "work"], ["message", "messages"], ["buffered", "buffered"], ["collective", "collectives"],
  ["other", "the rest"], ["unknown", "unknown"], ["input", "waiting for input"]];

// The windows to draw. While a window is chosen they keep still, so that scrubbing does not move the chart.
export function timelineRange({job, here, now, live, fromFile}, before) {
  if (fromFile) return {from: job.first, to: job.last};
  const span = here.span || SPANS[0][1];
  const kept = before && before.job === job.job && before.span === span;
  if (!live && kept && before.from <= here.at && here.at <= before.to) return before;
  const end = job.running ? Math.max(Math.floor(now) - 1, job.last) : job.last;
  const centre = Math.max(Math.min(here.at, job.last), job.first);
  const to = live ? end : Math.min(centre + Math.floor(span / 2), end);
  return {job: job.job, span, from: Math.min(Math.max(to - span + 1, job.first), to - LEAST_SPAN + 1), to};
}

// One path of rectangles, in which neighbours leave no seam.
function blocks(kind, buckets, x, extent) {
  const outline = buckets.map(bucket => {
    const [top, height] = extent(bucket);
    const [left, right] = [x(bucket.from), x(bucket.to + 1)];
    return height > 0 ? `M${left} ${top.toFixed(1)}H${Math.max(right, left + 1)}v${height.toFixed(1)}H${left}z` : "";
  });
  return svg("path", {class: kind, d: outline.join("")});
}

function ticks({from, to}, x, width) {
  const step = TICK_SECONDS.find(seconds => x(from + seconds) >= 90) || 86400;
  const marks = [];
  for (let window = Math.ceil(from / step) * step; window <= to; window += step) {
    if (x(window) < 24 || x(window) > width - 24) continue;
    marks.push(svg("text", {x: x(window), y: HEIGHT - 4, class: "tick"}, step < 60 ? second(window) : minute(window)));
  }
  return marks;
}

// In pixels, as an incident's label is drawn. Part of a label could name another machine, so none may be cut.
function lengthOf(text) {
  ruler.font = `600 ${LABEL_PIXELS}px ${getComputedStyle(document.body).fontFamily}`;
  return Math.ceil(ruler.measureText(text).width);
}

function incidentMarks(incidents, range, x, width) {
  let taken = width;  // incidents come newest first, and a label may run on until the next one
  return incidents.filter(({from, to}) => to >= range.from && from <= range.to).map(incident => {
    const left = Math.max(x(incident.from), 0);
    const text = `${KINDS[incident.kind]}: ${incident.culprit.replace(/^(link|operator|dependency) /, "")}`
      .replace(/: the (job|input)$/, "");
    const length = lengthOf(text);
    const start = Math.min(left, width - length);
    const fits = start >= 0 && start + length <= taken + 1;
    if (fits) taken = start - 8;
    return svg("g", {},
      svg("rect", {class: incident.standing ? "partial" : "culprit", x: left, y: TOP - 5,
        width: Math.max(x(incident.to + 1) - left, 2), height: 3}),
      fits && svg("text", {class: "incident", x: start, y: TOP - 9}, text));
  });
}

const changesIn = ({periods = []} = {}, range) =>
  periods.filter(({change, from}) => change && from >= range.from && from <= range.to);

function changeMarks(changes, x, width) {
  let taken = width;
  return changes.toReversed().map(({change, from, workers, job_version: version}) => {
    const text = {deploy: `deploy ${version}`, rescale: `rescale to ${workers}`}[change] || change;
    const fits = x(from) + 4 + lengthOf(text) <= taken;
    taken = x(from);
    return svg("g", {class: "change"}, svg("title", {}, `${dated(from)}: ${text}`),
      svg("path", {d: `M${x(from)} ${TOP}v${PLOT}`}), fits && svg("text", {x: x(from) + 4, y: TOP + 13}, text));
  });
}

function chart({timeline, nearby, range, report, job, here}, width) {
  const x = window => Math.round((window - range.from) / (range.to + 1 - range.from) * width);
  const {buckets = [], kinds = []} = timeline || {};
  const share = (bucket, kind) => bucket.shares[kinds.indexOf(kind)];
  // The culprit is drawn over the foot of the stack, so its own kind of activity goes there.
  const stack = bucket => [...new Set([aboutLinks(bucket) ? "message" : "run", ...LAYERS.map(([kind]) => kind)])];
  const layers = LAYERS.map(([kind]) => blocks(kind, buckets, x, bucket => {
    const order = stack(bucket);
    const below = order.slice(0, order.indexOf(kind) + 1).reduce((sum, lower) => sum + share(bucket, lower), 0);
    return [TOP + PLOT * (1 - below), PLOT * share(bucket, kind)];
  }));
  const blamed = bucket => (isFinding(bucket.kind) ? Math.max(bucket.share, 0.03) : 0);
  const at = here.at || (report ? report.window : job.last);
  const cursor = Math.min((x(at) + x(at + 1)) / 2, width - 1);
  return svg("svg", {
    class: "chart", width, height: HEIGHT, tabindex: 0, role: "slider", "aria-label": "The window shown",
    "aria-valuemin": job.first, "aria-valuemax": job.last, "aria-valuenow": at,
    "aria-valuetext": report && `${dated(at)}: ${KINDS[report.verdict.kind]}`,
  },
  svg("rect", {class: "absent", y: TOP, width, height: PLOT}),
  layers,
  blocks("culprit", buckets, x, bucket => [TOP + PLOT * (1 - blamed(bucket)), PLOT * blamed(bucket)]),
  blocks("partial", buckets, x, bucket => [TOP + PLOT + 2, bucket.partial + bucket.unknown > 0 ? STRIP : 0]),
  svg("g", {}, incidentMarks(nearby, range, x, width)),
  svg("g", {}, changeMarks(changesIn(timeline, range), x, width)),
  svg("g", {}, ticks(range, x, width)),
  svg("path", {class: "cursor", d: `M${cursor} ${TOP - 2}v${PLOT + STRIP + 4}`}));
}

export function timelineCard(view, width) {
  const {buckets = [], kinds = []} = view.timeline || {};
  const seen = LAYERS.filter(([kind]) => buckets.some(bucket => bucket.shares[kinds.indexOf(kind)] >= 0.01));
  const spans = SPANS.map(([label, span]) => [label, link({span}), span === view.range.span]);
  return [
    heading("What the critical path was made of", "each second’s shares", !view.fromFile && choices("Span", spans)),
    chart(view, width),
    html("div", {class: "heading"},
      legend([["culprit", "the culprit"], ...seen, ["partial", "partial report"], ["absent", "no report"],
        ...changesIn(view.timeline, view.range).length > 0 ? [["change", "deploy, rescale or relaunch"]] : []]),
      html("span", {class: "muted hint"},
        view.timelineError ? view.timelineError.message : "Drag, or use ← → and End")),
  ];
}

// `currentView` gives the view that was last drawn.
export function listenToTimeline(section, currentView) {
  const choose = (window, direction) => {
    const {job} = currentView();
    go({job: job.job, at: source.nearest(Math.max(Math.min(window, job.last), job.first), direction)});
  };
  const point = event => {
    const {range, timeline} = currentView();
    const box = section.querySelector(".chart").getBoundingClientRect();
    const fraction = Math.min(Math.max((event.clientX - box.left) / box.width, 0), 0.9999);
    const window = Math.floor(range.from + fraction * (range.to + 1 - range.from));
    const bucket = timeline && timeline.buckets.find(({from, to}) => from <= window && window <= to);
    choose(bucket ? bucket.window : window);
  };
  // A finger may be about to scroll, so it chooses only by a tap or by a drag along the chart.
  let undecided = null;
  section.addEventListener("pointerdown", event => {
    if (!event.target.closest(".chart")) return;
    section.setPointerCapture(event.pointerId);
    undecided = event.pointerType === "mouse" ? null : event;
    if (!undecided) point(event);
  });
  const moved = (event, axis) => Math.abs(event[axis] - undecided[axis]);
  section.addEventListener("pointermove", event => {
    if (!section.hasPointerCapture(event.pointerId)) return;
    if (undecided && moved(event, "screenX") > Math.max(DRAG_PIXELS, moved(event, "screenY"))) undecided = null;
    if (!undecided) point(event);
  });
  section.addEventListener("pointerup", event => {
    if (undecided && section.hasPointerCapture(event.pointerId) && moved(event, "screenY") <= DRAG_PIXELS) point(event);
    undecided = null;
  });
  section.addEventListener("keydown", event => {
    if (!event.target.matches(".chart") || event.altKey) return;
    const {job, here, report, fromFile} = currentView();
    const at = here.at || (report ? report.window : job.last);
    const step = event.shiftKey ? 10 : 1;
    const target = {ArrowLeft: at - step, ArrowRight: at + step, PageDown: at - 60, PageUp: at + 60, Home: job.first};
    if (event.key === "End") go({at: fromFile ? job.last : undefined});
    else if (event.key in target) choose(target[event.key], target[event.key] - at);
    else return;
    event.preventDefault();
  });
}
