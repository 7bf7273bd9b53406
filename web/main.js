// Ties the page together. Whenever anything changes, `update` asks for what the view now needs and draws what it has.

import {html, printable, show} from "./dom.js";
import {evidenceCard} from "./evidence.js";
import {healthCard, incidentsCard} from "./lists.js";
import {operatorsCard} from "./operators.js";
import {pathCard, traceCard} from "./path.js";
import {go, link, place, watchPlace} from "./place.js";
import {Answer, source} from "./source.js";
import {listenToTimeline, timelineCard, timelineRange} from "./timeline.js";
import {findTrouble, notices} from "./trouble.js";
import {noAnswerCard, summary, verdictCard} from "./verdict.js";
import {KINDS, duration, isFinding, zoned} from "./words.js";
import {listenToWorkers, workersCard} from "./workers.js";

const POLL_MS = 500;
const MAX_INCIDENTS = 50, MAX_BUCKETS = 360;
const WINDOWS_BEFORE_ONSET = 6;  // a fault begins a few windows before its verdict
const WINDOW_CARDS =
  {evidence: evidenceCard, path: pathCard, operators: operatorsCard, trace: traceCard, workers: workersCard};

const byId = id => document.getElementById(id);
const [jobs, status, report, before, timeline, incidents, pins] =
  [source.jobs, source.status, source.report, source.report, source.timeline, source.incidents, source.pins]
    .map(question => new Answer(question, update));
const clock = {};  // the last answer about jobs, and when it came
let round = 0;
let view = {};
let drawn = {};  // what the cards of one window were last drawn from

// Cluster time in seconds. It runs on while the peer is silent, and does not depend on the browser's being right.
function now() {
  if (clock.answer !== jobs.value) Object.assign(clock, {answer: jobs.value, at: Date.now()});
  return jobs.value && (jobs.value.time_ms + Date.now() - clock.at) / 1000;
}

// Without a choice: the job that was shown running, or else one in trouble, or one that runs, or the latest.
function chooseJob(all, name) {
  if (name !== undefined) return all.find(({job}) => job === name);
  const rank = ({job, running, fresh, kind}) =>
    [view.shown === job, fresh && kind && isFinding(kind), running]
      .reduce((sum, holds) => 2 * sum + (holds ? 1 : 0), 0);
  return [...all].sort((a, b) => rank(b) - rank(a) || b.last - a.last)[0];
}

// Arguments beyond a question's own make it be asked again when they change.
function ask({job, here, range, onset, incidents: listed}) {
  if (source.live) status.want(round, Math.floor(round / 2));
  if (!job || job.last === null) return;
  if (!(here.at < job.first || here.at > job.last)) report.want(round, job.job, here.at || job.last);
  const step = Math.ceil((range.to - range.from + 1) / MAX_BUCKETS);
  const [from, to] = [Math.floor(range.from / step) * step, Math.floor(range.to / step + 1) * step - 1];
  timeline.want(round, job.job, Math.min(from, job.last), to, Math.round((to + 1 - from) / step),
    Math.floor(Math.min(job.last, to) / Math.min(step, 5)));
  incidents.want(round, job.job, MAX_INCIDENTS, job.last, job.fresh);
  if (source.live && listed && listed.incidents.length > 0) pins.want(round, job.job, Math.floor(round / 10));
  if (onset > job.first) before.want(round, job.job, Math.max(onset - WINDOWS_BEFORE_ONSET, job.first));
}

function currentView() {
  const here = place();
  const all = jobs.value && jobs.value.jobs;
  const job = all && chooseJob(all, here.job);
  const name = job ? job.job : null;
  const next = {
    here, job, jobs: all, now: now(), error: jobs.error, status: status.value,
    fromFile: !source.live, live: source.live && here.at === undefined,
    report: report.of(name), reportError: report.error,
    timeline: timeline.of(name), timelineError: timeline.error,
    incidents: incidents.of(name), incidentsError: incidents.error, pins: pins.of(name),
  };
  if (job && (job.running || view.shown === name)) next.shown = name;
  if (job && job.last !== null) next.range = timelineRange(next, view.range);
  if (next.report && next.report.verdict.windows) next.onset = next.report.window + 1 - next.report.verdict.windows;
  if (before.of(name) && before.of(name).window < next.onset) next.before = before.of(name);
  return next;
}

// A card is given the width that it may draw in.
function draw(id, card, visible) {
  const section = byId(id);
  section.hidden = !visible;
  if (!visible) return;
  const padding = parseFloat(getComputedStyle(section).paddingLeft);
  show(section, card(view, Math.floor(section.clientWidth - 2 * padding)));
}

function drawHeader(trouble) {
  const {jobs: all = [], job, live, fromFile} = view;
  const label = one => one.job + (fromFile ? "" : !one.running ? " (stopped)"
    : one !== job && one.fresh && one.kind && one.kind !== "none" ? ` (${KINDS[one.kind].toLowerCase()})` : "");
  show(byId("job"), all.map(one => html("option", {value: one.job}, label(one))));
  byId("job").selectedIndex = all.indexOf(job);
  byId("job").hidden = all.length === 0;
  show(byId("clock"),
    view.report && html("a", {href: link({job: job.job, at: view.report.window}), title: "Link to this second"},
      zoned(view.report.window)),
    !fromFile && (live ? html("span", {class: trouble ? "state warn" : "state"}, trouble ? "Not live" : "Live")
      : html("a", {class: "button", href: link({at: undefined})}, "Back to live")));
  const {label: state} = trouble || summary(view.report);
  document.title = [live || trouble ? state : `Past: ${state}`, job && printable(job.job), "holdup"]
    .filter(Boolean).join(" · ");
}

function age({report: shown, live, fromFile}) {
  if (fromFile) return ["From a file", zoned(shown.window)];
  const ago = `${duration(Math.max(Math.round(view.now - shown.window - 1), 1))} ago`;
  return live ? ["As of", view.job.running ? ago : `${ago}; the job has ended`] : ["Not live", ago, "warn"];
}

function update() {
  view = currentView();
  ask(view);
  const trouble = findTrouble(view);
  drawHeader(trouble);
  show(byId("notices"), notices(view));
  show(byId("verdict"), trouble ? noAnswerCard(trouble) : verdictCard(view.report, age(view)));
  draw("timeline", timelineCard, view.range);
  byId("window").hidden = Boolean(trouble);
  const key = JSON.stringify([view.here, innerWidth, (view.before || {}).window]);
  if (!trouble && (drawn.report !== view.report || drawn.key !== key)) {
    Object.entries(WINDOW_CARDS).forEach(([id, card]) => draw(id, card, true));
    drawn = {report: view.report, key};
  }
  draw("incidents", incidentsCard, view.range);
  draw("health", healthCard, view.status);
}

function poll() {
  jobs.want(++round, round);
  update();
}

byId("theme").addEventListener("click", () => {
  const root = document.documentElement;
  root.dataset.theme = getComputedStyle(root).colorScheme === "dark" ? "light" : "dark";
});
byId("job").addEventListener("change", ({target}) => {
  location.hash = link({job: target.value, at: undefined, worker: undefined});
});
listenToTimeline(byId("timeline"), () => view);
listenToWorkers(byId("workers"), () => view);
watchPlace(update);
addEventListener("resize", update);
document.addEventListener("visibilitychange", poll);
if (source.live) setInterval(poll, POLL_MS);
else if (place().at === undefined) go({at: source.opensAt});
poll();
