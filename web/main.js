// Ties the page together. Whenever anything changes, `update` asks for what the view now needs and draws what it has.

import {html, printable, show} from "./dom.js";
import {evidenceCard} from "./evidence.js";
import {explanationCard} from "./explanation.js";
import {codeCard, hasCode} from "./flame.js";
import {chooseJob, isCurrent, jobsBanner, troubleOf, troubledJobs} from "./jobs.js";
import {healthCard, incidentsCard} from "./lists.js";
import {isLookingUp, lookupCard} from "./lookup.js";
import {downloads, listenToTimeField} from "./moment.js";
import {operatorsCard} from "./operators.js";
import {pathCard, traceCard} from "./path.js";
import {go, link, linkToJob, noteJobShown, only, place, watchPlace} from "./place.js";
import {Answer, source} from "./source.js";
import {listenToTimeline, timelineCard, timelineRange} from "./timeline.js";
import {findTrouble, notices, silence} from "./trouble.js";
import {noAnswerCard, summary, verdictCard} from "./verdict.js";
import {duration, isFinding, someOf, zoned} from "./words.js";
import {listenToWorkers, workersCard} from "./workers.js";

const POLL_MS = 500;
const INCIDENTS_A_PAGE = 50, MAX_BUCKETS = 360;
const WINDOWS_BEFORE_ONSET = 6;  // a fault begins a few windows before its verdict
const LIVE_LAG_WINDOWS = 4;  // that a live view may be behind the peer, as on a slow link
const EARLY_SECONDS = 0.4;  // after its window's close, a report that has not come is waiting for someone
const FRESH_SECONDS = 11;  // reports are promised within 10 s of their window's close, and the next closes 1 s later
const WINDOW_CARDS = {
  evidence: evidenceCard, path: pathCard, operators: operatorsCard, explanation: explanationCard, trace: traceCard,
  workers: workersCard, code: codeCard,
};
// What a report must have for a card to say anything. With every worker missing, none can be set beside the others.
const NEEDS = {
  code: hasCode,
  explanation: ({explanation}) => explanation,
  evidence: ({events, complete, verdict}) => events > 0 || complete || isFinding(verdict.kind),
};

const byId = id => document.getElementById(id);
const [jobs, status, report, early, before, timeline, incidents, nearby, pins] = [
  source.jobs, source.status, source.report, source.early, source.report, source.timeline, source.incidents,
  source.incidents, source.pins,
].map(question => new Answer(question, update));
const clock = {};  // the last answer about jobs, and when it came
const outdated = new WeakSet();  // reports that were at hand while the next was overdue
let round = 0;
let hasAnswered = false;
let view = {};
let drawn = {};  // what the cards of one window were last drawn from

// Cluster time in seconds. It runs on while the peer is silent, and does not depend on the browser's being right.
function now() {
  if (clock.answer !== jobs.value) Object.assign(clock, {answer: jobs.value, at: Date.now()});
  return jobs.value && (jobs.value.time_ms + Date.now() - clock.at) / 1000;
}

// A window from before the fault that the report shows, and clear of the incidents that led up to it.
function windowBefore({report: {verdict, window}, nearby: listed, job}) {
  if (!isFinding(verdict.kind) || verdict.standing) return undefined;
  let onset = window + 1 - verdict.windows;
  for (const {from, to, standing} of listed) {  // newest first
    if (!standing && from <= window && to >= onset - WINDOWS_BEFORE_ONSET) onset = Math.min(onset, from);
  }
  if (onset - job.first <= WINDOWS_BEFORE_ONSET / 2) return undefined;
  return Math.min(Math.max(onset - WINDOWS_BEFORE_ONSET, job.first), job.last);
}

// Arguments beyond a question's own make it be asked again when they change.
function ask({job, here, live, now: time, range, beforeAt, incidents: listed}) {
  const hasReports = job && job.last !== null;
  const isHeld = hasReports && !(here.at < job.first || here.at > job.last);
  if (live && job && job.running && time - job.last - 2 >= EARLY_SECONDS) {
    early.want(round, job.job, job.last || 0, round);
  }
  if (isHeld) report.want(round, job.job, here.at || job.last);
  // On a slow link the verdict goes first.
  if (!jobs.error && (!jobs.value || (isHeld && report.answered.length === 0 && !report.error))) return;
  if (source.live) status.want(round, Math.floor(round / 2));
  if (!hasReports) return;
  const step = Math.ceil((range.to - range.from + 1) / MAX_BUCKETS);
  const [from, to] = [Math.floor(range.from / step) * step, Math.floor(range.to / step + 1) * step - 1];
  timeline.want(round, job.job, Math.min(from, job.last), to, Math.round((to + 1 - from) / step),
    Math.floor(Math.min(job.last, to) / Math.min(step, 5)));
  incidents.want(round, job.job, here.until || "", INCIDENTS_A_PAGE, here.until || [job.last, job.fresh, job.running]);
  if (here.at || here.until) nearby.want(round, job.job, Math.min(range.to, job.last), 4 * INCIDENTS_A_PAGE);
  if (source.live && listed && listed.incidents.length > 0) pins.want(round, job.job, Math.floor(round / 10));
  if (beforeAt) before.want(round, job.job, beforeAt);
}

// The report that the view is of, and never one of another second that happens to be at hand.
// A report that was the last before a delay is out of date as soon as there is a newer one.
function reportFor({job, here, live, now: time}) {
  const last = job && report.of(job.job);
  if (!last) return undefined;
  if (job.overdue) outdated.add(last);
  const isLatest = job.last - last.window <= (outdated.has(last) ? 0 : LIVE_LAG_WINDOWS) &&
    (!job.running || time - last.window - 1 <= FRESH_SECONDS);
  return (live ? isLatest : last.window === here.at) ? last : undefined;
}

// An early answer stands in for a report until one of its own second, or a later one, is at hand, or the job ends.
function earlyFor({job, live, now: time}, reported) {
  const answer = live && job && !job.ended && !early.error && early.of(job.job);
  const isLatest = answer && (reported ? answer.window > reported.window : answer.window >= job.last);
  return isLatest && time - answer.window - 1 <= FRESH_SECONDS ? answer : undefined;
}

// A job's state comes from its reports, so only an early answer tells that the next launch has begun.
function withRelaunch(job) {
  const answer = !early.error && early.of(job.job);
  if (!answer || !(answer.generation > job.generation && answer.window > job.last)) return job;
  const {running, fresh, overdue, waiting_for: awaited, first, last} = job;
  return {job: job.job, running, fresh, overdue, waiting_for: awaited, first, last};
}

function currentView() {
  const here = place();
  const all = jobs.value && jobs.value.jobs.map(withRelaunch);
  const job = all && chooseJob(all, here, view.shown, now());
  const name = job ? job.job : null;
  const next = {
    here, job, jobs: all, now: now(), error: jobs.error, status: status.value,
    fromFile: !source.live, live: source.live && here.at === undefined, reportError: report.error,
    timeline: timeline.of(name), timelineError: timeline.error,
    incidents: incidents.of(name, here.until || ""), incidentsError: incidents.error, pins: pins.of(name),
  };
  const reported = reportFor(next);
  next.report = earlyFor(next, reported) || reported;
  if (!next.report && here.at) next.after = report.of(name, here.at);  // the answer for a second that has no report
  const marked = (here.at || here.until ? nearby.of(name) : undefined) || next.incidents;
  next.nearby = marked ? marked.incidents : [];
  if (job && (job.running || view.shown === name)) next.shown = name;
  if (job && job.last !== null) next.range = timelineRange(next, view.range);
  next.beforeAt = next.report && marked && windowBefore(next);
  const earlier = next.beforeAt && before.of(name, next.beforeAt);
  if (earlier && (!isFinding(earlier.verdict.kind) || earlier.verdict.standing)) next.before = earlier;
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
  const {jobs: all = [], job, live, fromFile, error} = view;
  const label = one => {
    const {label: wrong} = (!error && troubleOf(one, view.now)) || {};
    const state = wrong ? wrong.toLowerCase() : (!one.running || one.ended) && "ended";
    return one.job + (state && !fromFile ? ` (${state})` : "");
  };
  show(byId("job"), all.map(one => html("option", {value: one.job}, label(one))));
  byId("job").selectedIndex = all.indexOf(job);
  byId("job").hidden = all.length === 0;
  if (byId("find").value.trim() !== (view.here.find || "")) byId("find").value = view.here.find || "";
  show(byId("downloads"), !trouble && downloads(view));
  show(byId("clock"),
    !trouble && html("a", {href: link({job: job.job, at: view.report.window}),
      title: view.report.early ? "Link to this second’s report, which is still to come" : "Link to this second"},
    zoned(view.report.window)),
    !fromFile && (live ? html("span", {class: trouble ? "state warn" : "state"}, trouble ? "Not live" : "Live")
      : html("a", {class: "button", href: link({at: undefined})}, "Back to live")));
  byId("past").hidden = live || fromFile;
  show(byId("past"), !live && !fromFile && [`This is the past: ${zoned(view.here.at)}. `,
    html("a", {href: link({at: undefined})}, "Show the present")]);

  const troubled = troubledJobs(view);
  show(byId("jobs"), jobsBanner(troubled));
  const {label: state} = trouble || summary(view.report);
  document.title = printable([troubled.length > 0 && `Trouble in ${someOf(troubled.map(one => one.job), 3)}`,
    live || trouble ? state : `Past: ${state}`, job && job.job, "holdup"].filter(Boolean).join(" · "));
}

function age({report: shown, live, fromFile}) {
  if (fromFile) return ["From a file", zoned(shown.window)];
  const ago = `${duration(Math.max(Math.round(view.now - shown.window - 1), 1))} ago`;
  return live ? ["As of", ago] : ["Not live", ago, "warn"];
}

// While another second is being read, the last one's cards stay but fade, so that the page does not jump.
function drawWindow(trouble) {
  const isReading = trouble && trouble.reading && drawn.report;
  byId("window").hidden = trouble && !isReading;
  for (const id of ["window", "lookup"]) byId(id).classList.toggle("reading", Boolean(isReading));
  if (isReading) return;
  byId("lookup").classList.toggle("matches", Boolean(view.here.find));
  draw("lookup", lookupCard, !trouble && isLookingUp(view.here));
  const key = JSON.stringify([view.here, innerWidth, (view.before || {}).window]);
  if (!trouble && (drawn.report !== view.report || drawn.key !== key)) {
    for (const [id, card] of Object.entries(WINDOW_CARDS)) {
      draw(id, card, id in NEEDS ? NEEDS[id](view.report) : true);
    }
  }
  drawn = trouble ? {} : {report: view.report, key};
}

function drawAll() {
  view = currentView();
  noteJobShown(view.job && view.job.job);
  ask(view);
  const trouble = findTrouble(view);
  drawHeader(trouble);
  show(byId("notices"), notices(view));
  const verdict = byId("verdict");
  verdict.style.minHeight = trouble && trouble.reading ? `${verdict.offsetHeight}px` : "";
  show(verdict, trouble ? noAnswerCard(trouble) : verdictCard(view, age(view), view.live && silence(view)));
  // The first verdict is painted before the cards, which take longer to draw.
  if (!trouble && !hasAnswered) {
    hasAnswered = true;
    byId("window").hidden = true;
    requestAnimationFrame(() => setTimeout(update));
    return;
  }
  draw("timeline", timelineCard, view.range);
  drawWindow(trouble);
  draw("incidents", incidentsCard, view.range);
  draw("health", healthCard, view.status);
}

// The cards above the timeline change their height from one second to the next. Once the page is scrolled to the
// timeline, it stays where it is on the screen, and so under a finger that drags along it.
function update() {
  const top = () => byId("timeline").getBoundingClientRect().top;
  const was = top();
  const isHeld = scrollY > 0 && was > 0 && was < innerHeight;
  drawAll();
  if (isHeld && !view.live) scrollBy(0, top() - was);
}

// What a link leads to comes into view.
function follow() {
  const was = view.here;
  update();
  const moved = fields => fields.some(field => view.here[field] !== was[field]);
  if (moved(["job", "at"])) scrollTo(0, 0);
  else if (moved(["worker", "process", "host"])) byId("lookup").scrollIntoView({block: "nearest"});
  if (moved(["until"]) && document.querySelector(".incidents")) document.querySelector(".incidents").scrollTop = 0;
}

function poll() {
  jobs.want(++round, round);
  update();
}

byId("theme").addEventListener("click", () => {
  const root = document.documentElement;
  root.dataset.theme = getComputedStyle(root).colorScheme === "dark" ? "light" : "dark";
  localStorage.theme = root.dataset.theme;
});
// In a task of its own, since a browser that blocks storage throws.
queueMicrotask(() => Object.assign(document.documentElement.dataset, {theme: localStorage.theme || ""}));
byId("job").addEventListener("change", ({target}) => {
  location.hash = linkToJob(target.value);
});
byId("find").addEventListener("input", ({target}) => {
  // With no present report to search, as when the job has ended, the search goes to the last one.
  const at = view.live && view.job && view.job.last !== null && !isCurrent(view.job) && !(view.report || {}).early
    ? view.job.last : view.here.at;
  go(only({find: target.value.trim() || undefined, at}));
});
byId("find").addEventListener("keydown", ({key}) => {
  const best = key === "Enter" && view.here.find && document.querySelector("#lookup td a");
  if (best) best.click();
});
listenToTimeField(byId("time"), () => view);
listenToTimeline(byId("timeline"), () => view);
listenToWorkers(byId("workers"), () => view);
watchPlace(update, follow);
addEventListener("resize", update);
document.addEventListener("visibilitychange", poll);
if (source.live) setInterval(poll, POLL_MS);
else if (place().at === undefined) go({at: source.opensAt});
poll();
