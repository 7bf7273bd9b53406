// The reasons why the page has no answer to give, or why its answer needs a warning.

import {html} from "./dom.js";
import {isCurrent, troubleOf} from "./jobs.js";
import {link, linkToJob, linkToView} from "./place.js";
import {summary} from "./verdict.js";
import {dated, duration, zoned} from "./words.js";

const trouble = (label, title, ...details) => ({tone: "warn", label, title, details});
const commas = items => items.map((item, i) => [i > 0 && ", ", item]);

// A peer serves HTTP one port above its address.
function otherPeers(status) {
  const links = (status ? status.peers : []).filter(({address}) => address !== status.self).map(({address}) => {
    const host = address.replace(/\d+$/, port => Number(port) + 1);
    return html("a", {href: `${location.protocol}//${host}/${linkToView()}`}, host);
  });
  return links.length > 0 && ["Any other peer shows the same page: ", commas(links), "."];
}

// What it said is left behind the link, so that it cannot be taken for the present.
const lastLink = window => window &&
  ["For what was so until then, see ", html("a", {href: link({at: window})}, `the report of ${dated(window)}`), "."];

const loading = title => ({...trouble("Loading", title), tone: "plain", reading: true});

// The list of jobs already names the culprit, which on a slow link is well before a large report comes.
function readingTrouble({job, live, now}) {
  const {tone, label, detail} = (live && troubleOf(job, now)) || {};
  const reading = loading("Reading the report…");
  return tone === "bad" && detail ? {...reading, tone, label, title: `${label}: ${detail}`, details: [reading.title]}
    : reading;
}

function peerTrouble({error, status, live, job}) {
  const title = error.refused ? "This peer cannot answer yet" : "This peer is not answering";
  return trouble("No fresh answer", title, error.refused && error.message, otherPeers(status),
    live && job && job.last && `Its last report was of ${zoned(job.last)}.`);
}

function jobTrouble({jobs, here}) {
  if (jobs.length === 0 && here.job === undefined) {
    return trouble("Nothing to show", "No job has sent events yet",
      ["To see one, run ", html("code", {}, "holdup synth --job demo --workers 8"), "."]);
  }
  const links = jobs.slice(0, 20).map(({job}) => html("a", {href: linkToJob(job)}, job));
  if (jobs.length > links.length) links.push(`${jobs.length - links.length} more`);
  return trouble("Nothing to show", `There is no job “${here.job}”`,
    links.length > 0 ? ["The cluster has ", commas(links), "."] : "The cluster has no jobs yet.");
}

const ago = (window, now) => `${duration(Math.max(Math.round(now - window - 1), 1))} ago`;

// Since when the workers of a job that did not end have been silent, if they are.
export const silence = ({job, now}) => job.silent && job.last_heard &&
  `Its workers went silent without ending at ${zoned(job.last_heard + 1)}, ${ago(job.last_heard, now)}. ` +
  (job.refused ?? `It ${job.vanished ? "was stopped, " : ""}crashed, hangs or is cut off.`);

function overdueTrouble({job, now}) {
  if (job.starting) return {...trouble("Starting", "The job has just begun, and has no report yet"), tone: "plain"};
  return trouble("Report overdue", `The next report is waiting for ${job.waiting_for || "the peers"}`,
    job.last === null ? "The job has no report yet." : `Reports stopped ${ago(job.last, now)}.`, lastLink(job.last));
}

function endedTrouble(view) {
  const {job, report, now} = view;
  if (silence(view)) {
    const title = `The job went silent ${ago(job.last_heard, now)}`;
    return {...trouble("Gone", title, silence(view), lastLink(job.last_heard)), tone: "bad"};
  }
  if (job.failed) {
    return {...trouble("Failed", "The job failed, and has not come back",
      `Reports stopped ${ago(job.last, now)}.`, lastLink(job.last)), tone: "bad"};
  }
  if (job.running) {
    return {...trouble("Ended", "The job has ended", "Its last reports are still to come.", lastLink(job.last)),
      tone: "plain"};
  }
  const said = report && report.window === job.last && summary(report);
  return {...trouble("Ended", `The job ended ${ago(job.last, now)}`,
    [html("a", {href: link({job: job.job, at: job.last})}, `Its last report, of ${zoned(job.last)},`),
      said ? ` said: ${said.title}.` : " is kept."]), tone: "plain"};
}

function gapTrouble({here, after, timeline, fromFile}) {
  const earlier = (timeline ? timeline.buckets : []).filter(({to}) => to < here.at).pop();
  return trouble("Nothing to show", `There is no report of ${zoned(here.at)}`,
    fromFile ? "The job was not running then, or this file leaves that second out."
      : "The job was not running then, or the analyzer was down.",
    earlier && ["Reports stop at ", html("a", {href: link({at: earlier.to})}, dated(earlier.to)), "."],
    after && ["They go on at ", html("a", {href: link({at: after.window})}, dated(after.window)), "."]);
}

// What takes the verdict's place, if anything.
export function findTrouble(view) {
  const {error, jobs, job, here, report, reportError, live, after} = view;
  if (error && (live || !report)) return peerTrouble(view);
  if (!jobs) return loading("Asking the peer…");
  if (!job) return jobTrouble(view);
  if (job.unavailable) {
    return trouble("No answer", `The job is in ${job.waiting_for}`, "Nothing is known of it until that cell is back.");
  }
  if (job.admitted === false && (live || job.last === null)) {
    return trouble("Not admitted", "The job is running unwatched", job.refused, lastLink(job.last));
  }
  if (report && report.early) return null;
  if (job.aged_out) return trouble("Ended", "The job’s reports have aged out");
  if (job.last === null) return job.running ? overdueTrouble(view) : trouble("Ended", "The job ended with no report");
  if (job.running && job.last < here.at && here.at <= view.now) {
    return trouble("Nothing to show", `The report of ${zoned(here.at)} is still to come`,
      "It will be shown here once it is published.", lastLink(job.last));
  }
  if (here.at < job.first || here.at > job.last) {
    return trouble("Nothing to show", `There is no report of ${zoned(here.at)}`,
      ["This job’s reports run from ", html("a", {href: link({at: job.first})}, dated(job.first)), " to ",
        html("a", {href: link({at: job.last})}, dated(job.last)), "."]);
  }
  const isAwaited = job.running && !job.ended && (job.overdue || !job.silent);
  if (live && !isCurrent(job)) return isAwaited ? overdueTrouble(view) : endedTrouble(view);
  if (report) return null;
  if (after !== undefined) return gapTrouble(view);
  return reportError ? trouble("No answer", "The report could not be read", reportError.message)
    : readingTrouble(view);
}

export function notices({error, status, live, report}) {
  const problems = error || !status ? [] : status.problems;
  return [
    error && !live && report && ["This peer is not answering. ", otherPeers(status)],
    problems.length > 0 && `The analyzer is degraded: ${problems.join("; ")}.`,
  ].map(notice => notice && html("p", {class: "notice"}, notice));
}
