// Every job's present state, from the list of jobs: which are in trouble, and which to show.

import {html} from "./dom.js";
import {isWithinJob, linkToJob} from "./place.js";
import {KINDS, count, isFinding, qualifier, toneOf} from "./words.js";

// A job that failed, or vanished without ending, is in trouble for as long as its alert fires.
const DOWN_SECONDS = 600;
const MOST_CHIPS = 12;

// Whether the job's latest report may stand for the present.
export const isCurrent = job => Boolean(job && job.running && !job.ended && job.fresh && !job.overdue);

// {tone, label, detail} if the job is in trouble now.
export function troubleOf(job, now) {
  if (job.unavailable) return {tone: "warn", label: "Its cell does not answer"};
  if (job.admitted === false) return {tone: "warn", label: "Not admitted"};
  if (job.silent && (job.running || now - job.last < DOWN_SECONDS)) return {tone: "bad", label: "No events"};
  if (job.failed && !job.running && now - job.last < DOWN_SECONDS) return {tone: "bad", label: "Failed"};
  if (!job.running || job.ended || job.starting || job.last === null) return null;
  if (!isCurrent(job)) return {tone: "warn", label: "Report overdue"};
  if (job.kind && isFinding(job.kind)) {
    return {tone: toneOf(job, job.health), label: KINDS[job.kind] || job.kind,
      detail: [job.culprit !== "the job" && job.culprit, qualifier(job)].filter(Boolean).join(", ")};
  }
  if (job.breached) return {tone: "bad", label: "Breached"};
  if (job.complete === false) return {tone: "warn", label: "Partial", detail: `${count(job.missing)} missing`};
  return job.kind === "unknown" ? {tone: "warn", label: KINDS.unknown} : null;
}

// Without a choice the page goes to a job that is harmed, unless the one shown is too, or is being looked into.
export function chooseJob(all, here, shown, now) {
  if (here.job !== undefined) return all.find(({job}) => job === here.job);
  const busy = isWithinJob(here);
  const rank = job => {
    const {tone} = troubleOf(job, now) || {};
    return [busy && job.job === shown, tone === "bad" && job.running, job.job === shown, tone, job.running]
      .reduce((sum, holds) => 2 * sum + (holds ? 1 : 0), 0);
  };
  return [...all].sort((a, b) => rank(b) - rank(a) || b.last - a.last)[0];
}

// The jobs in trouble, worst first, but for one that the verdict already speaks of.
export function troubledJobs({jobs = [], job: shown, live, error, now, fromFile}) {
  if (error || fromFile) return [];
  return jobs.filter(job => !(live && job === shown)).map(job => ({job: job.job, ...troubleOf(job, now)}))
    .filter(({tone}) => tone).sort((a, b) => (b.tone === "bad") - (a.tone === "bad"));
}

export const jobsBanner = troubled => troubled.length > 0 && [
  html("b", {}, "In trouble now"),
  troubled.slice(0, MOST_CHIPS).map(({job, tone, label, detail}) =>
    html("a", {class: `chip ${tone}`, href: linkToJob(job)},
      html("b", {}, job), html("span", {}, label, detail && `: ${detail}`))),
  troubled.length > MOST_CHIPS &&
    html("span", {}, `and ${count(troubled.length - MOST_CHIPS)} more, marked in the list of jobs`),
];
