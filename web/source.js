// Where the page's data comes from: the peer that served it, or the file that it is part of.

import {shownJob} from "./place.js";

// A peer must begin its answer at once, but a slow link may take long to carry it.
const PATIENCE_MS = 2500, TRANSFER_PATIENCE_MS = 30000;

// Null for an empty answer.
async function get(path, query = {}) {
  const url = new URL(`api/v1/${path}?${new URLSearchParams(query)}`, location.origin + location.pathname);
  const silence = new AbortController();
  const timer = setTimeout(() => silence.abort(new Error("The peer did not answer in time.")), PATIENCE_MS);
  const response = await fetch(url, {signal: silence.signal}).finally(() => clearTimeout(timer));
  const patience = path === "jobs" ? PATIENCE_MS : TRANSFER_PATIENCE_MS;
  const transfer = setTimeout(() => silence.abort(), patience);
  const body = JSON.parse(await response.text().finally(() => clearTimeout(transfer)) || "null");
  if (!response.ok) throw Object.assign(new Error(body.error), {refused: true});
  return body;
}

// The name goes in the query, where even ".." reaches the peer unchanged.
const getOf = (job, resource, query) => get(`jobs/-/${resource}`, {job, ...query});

// A long list of jobs is fetched only now and then. In between, the entry of the job that is shown is kept fresh.
const MANY_JOBS = 100, WHOLE_LIST_MS = 5000;
const listed = {jobs: [], at: 0};

async function listJobs() {
  if (listed.jobs.length < MANY_JOBS || shownJob() === undefined || Date.now() > listed.at + WHOLE_LIST_MS) {
    const whole = await get("jobs");
    Object.assign(listed, {jobs: whole.jobs, at: Date.now()});
    if (whole.jobs.length < MANY_JOBS || shownJob() === undefined) return whole;
  }
  const one = await get("jobs", {job: shownJob()});
  return {...one, jobs: listed.jobs.map(entry => one.jobs.find(({job}) => job === entry.job) || entry)};
}

const peer = {
  live: true,
  jobs: listJobs,
  status: () => get("status"),
  // The first report from `window` on.
  report: (job, window) => getOf(job, "reports", {from: window, limit: 1}),
  early: (job, after) => getOf(job, "early", {after}),
  nearest: window => window,
  timeline: (job, from, to, buckets) => getOf(job, "timeline", {from, to, buckets}),
  incidents: (job, to, limit) => getOf(job, "incidents", {to, limit}),
  pins: job => getOf(job, "pins"),
  reportUrl: (job, window) => `api/v1/jobs/-/reports?${new URLSearchParams({job, from: window, to: window})}`,
  bundleUrl: (job, {from, to}) => `api/v1/jobs/-/bundle?${new URLSearchParams({job, from, to})}`,
};

// A long trace's file keeps only some of its reports, so `nearest` leads to one of those if there was one at all.
function file({job, opens_at: opensAt, reports, timeline, incidents}) {
  const kept = reports.map(report => report.window);
  const closest = (window, direction) => kept.filter(one => (one - window) * direction >= 0)
    .reduce((a, b) => (Math.abs(a - window) <= Math.abs(b - window) ? a : b), direction < 0 ? kept[0] : Infinity);
  const wasReported = window => timeline.buckets.some(({from, to}) => from <= window && window <= to);
  return {
    live: false,
    opensAt,
    jobs: async () => ({jobs: [{job, first: timeline.from, last: timeline.to}]}),
    report: async (_, window) => reports.find(report => report.window >= window),
    nearest: (window, direction = 0) => (wasReported(window) ? closest(window, direction) : window),
    timeline: async () => timeline,
    incidents: async () => incidents,
  };
}

const embedded = document.getElementById("data");
export const source = embedded ? file(JSON.parse(embedded.textContent)) : peer;

// The answer to the last question asked. One request is under way at a time, and the old answer stays meanwhile.
export class Answer {
  constructor(ask, changed) {
    Object.assign(this, {ask, changed, answered: [], value: undefined, error: undefined});
  }

  // Asks unless nothing is new. After a failure it asks again in the next `round`.
  want(round, ...question) {
    const key = JSON.stringify(question);
    if (this.asking || (key === this.key && (!this.error || round === this.round))) return;
    Object.assign(this, {key, round, asking: true});
    this.ask(...question)
      .then(value => ({value, answered: question, error: undefined}), error => ({error}))
      .then(outcome => Object.assign(this, outcome, {asking: false}).changed());
  }

  // The answer, if its question began with `subjects`.
  of(...subjects) {
    return subjects.every((subject, i) => this.answered[i] === subject) ? this.value : undefined;
  }
}
