// Where the page's data comes from: the peer that served it, or the file that it is part of.

const PATIENCE_MS = 2500;

async function get(path, query = {}) {
  const url = new URL(`api/v1/${path}?${new URLSearchParams(query)}`, location.origin + location.pathname);
  const response = await fetch(url, {signal: AbortSignal.timeout(PATIENCE_MS)});
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.error), {refused: true});
  return body;
}

// The name goes in the query, where even ".." reaches the peer unchanged.
const getOf = (job, resource, query) => get(`jobs/-/${resource}`, {job, ...query});

const peer = {
  live: true,
  jobs: () => get("jobs"),
  status: () => get("status"),
  report: (job, window) => getOf(job, "reports", {from: window, limit: 1}),
  timeline: (job, from, to, buckets) => getOf(job, "timeline", {from, to, buckets}),
  incidents: (job, limit) => getOf(job, "incidents", {limit}),
  pins: job => getOf(job, "pins"),
  bundleUrl: (job, {from, to}) => `api/v1/jobs/-/bundle?${new URLSearchParams({job, from, to})}`,
};

function file({job, opens_at: opensAt, reports, timeline, incidents}) {
  const nearest = window =>
    reports.reduce((a, b) => (Math.abs(a.window - window) <= Math.abs(b.window - window) ? a : b));
  return {
    live: false,
    opensAt,
    jobs: async () => ({jobs: [{job, first: timeline.from, last: timeline.to}]}),
    report: async (_, window) => nearest(window),
    timeline: async () => timeline,
    incidents: async () => incidents,
  };
}

const embedded = document.getElementById("data");
export const source = embedded ? file(JSON.parse(embedded.textContent)) : peer;

// The answer to the last question asked. One request is under way at a time, and the old answer stays meanwhile.
export class Answer {
  constructor(ask, changed) {
    Object.assign(this, {ask, changed, value: undefined, error: undefined});
  }

  // Asks unless nothing is new. After a failure it asks again in the next `round`.
  want(round, ...question) {
    const key = JSON.stringify(question);
    if (this.asking || (key === this.key && (!this.error || round === this.round))) return;
    Object.assign(this, {key, round, asking: true});
    this.ask(...question)
      .then(value => ({value, about: question[0], error: undefined}), error => ({error}))
      .then(outcome => Object.assign(this, outcome, {asking: false}).changed());
  }

  // The answer, if its question began with `subject`.
  of(subject) {
    return this.about === subject ? this.value : undefined;
  }
}
