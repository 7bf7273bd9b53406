// The reasons why the page has no answer to give, or why its answer needs a warning.

import {html} from "./dom.js";
import {link} from "./place.js";
import {summary} from "./verdict.js";
import {dated, duration, waitingFor} from "./words.js";

// Reports are promised within 10 s of their window's close, and the next closes a second later.
const FRESH_SECONDS = 11;

const trouble = (label, title, ...details) => ({tone: "warn", label, title, details});
const commas = items => items.map((item, i) => [i > 0 && ", ", item]);

// A peer serves HTTP one port above its address.
function otherPeers(status) {
  const links = (status ? status.peers : []).filter(({address}) => address !== status.self).map(({address}) => {
    const host = address.replace(/\d+$/, port => Number(port) + 1);
    return html("a", {href: `${location.protocol}//${host}/${location.hash}`}, host);
  });
  return links.length > 0 && ["Any other peer shows the same page: ", commas(links), "."];
}

function lastSaid(report) {
  if (!report) return null;
  const {label, title} = summary(report);
  return [html("a", {href: link({at: report.window})}, `The last report, of ${dated(report.window)},`),
    ` said: ${label}. ${title}. That may no longer be so.`];
}

function peerTrouble({error, status, report}) {
  const title = error.refused ? "This peer cannot answer yet" : "This peer is not answering";
  return trouble("No fresh answer", title, error.refused && error.message, otherPeers(status), lastSaid(report));
}

function jobTrouble({jobs, here}) {
  if (jobs.length === 0 && here.job === undefined) {
    return trouble("Nothing to show", "No job has sent events yet",
      ["To see one, run ", html("code", {}, "holdup synth --job demo --workers 8"), "."]);
  }
  const links = jobs.map(({job}) => html("a", {href: link({job, at: undefined, worker: undefined})}, job));
  return trouble("Nothing to show", `There is no job “${here.job}”`,
    links.length > 0 ? ["The cluster has ", commas(links), "."] : "The cluster has no jobs yet.");
}

function staleTrouble({job, report, now}) {
  const waiting = waitingFor(job);
  const age = duration(Math.round(now - report.window - 1));
  return trouble("No fresh answer", job.running ? `Reports stopped ${age} ago` : `The job stopped ${age} ago`,
    waiting ? `The next report is waiting for ${waiting}.`
      : job.running ? "The job has not ended. The analyzer’s health is below."
        : "It has ended, or sends no more events.",
    lastSaid(report));
}

// What takes the verdict's place, if anything.
export function findTrouble(view) {
  const {error, jobs, job, here, report, reportError, live, now} = view;
  if (error && (live || !report)) return peerTrouble(view);
  if (!jobs) return {...trouble("Loading", "Asking the peer…"), tone: "plain"};
  if (!job) return jobTrouble(view);
  if (job.last === null) {
    const waiting = waitingFor(job);
    return trouble("No answer yet", "The job has no report yet", waiting && `The first is waiting for ${waiting}.`);
  }
  if (here.at < job.first || here.at > job.last) {
    return trouble("Nothing to show", `There is no report of ${dated(here.at)}`,
      ["This job’s reports run from ", html("a", {href: link({at: job.first})}, dated(job.first)), " to ",
        html("a", {href: link({at: undefined})}, dated(job.last)), "."]);
  }
  if (!report && reportError) return trouble("No answer", "The report could not be read", reportError.message);
  if (!report) return {...trouble("Loading", "Reading the report…"), tone: "plain"};
  return live && now - report.window - 1 > FRESH_SECONDS ? staleTrouble(view) : null;
}

export function notices({error, status, live, report}) {
  const problems = error || !status ? [] : status.problems;
  return [
    error && !live && report && ["This peer is not answering. ", otherPeers(status)],
    problems.length > 0 && `The analyzer is degraded: ${problems.join("; ")}.`,
  ].map(notice => notice && html("p", {class: "notice"}, notice));
}
