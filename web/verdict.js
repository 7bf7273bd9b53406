// The answer: who, where, why, whether to restart, and how far it can be trusted.

import {aboutLinks, blamesStep} from "./culprit.js";
import {html} from "./dom.js";
import {link} from "./place.js";
import {KINDS, count, duration, isFinding, percent, plural, someOf, times} from "./words.js";

const MAX_CHAIN = 4;

function subject(verdict) {
  const host = verdict.host ? ` on ${verdict.host}` : "";
  if ("worker" in verdict) return `worker ${verdict.worker}${host}`;
  return verdict.process ? `process ${verdict.process}${host}` : `host ${verdict.host}`;
}

const ends = verdict => ("from" in verdict
  ? `worker ${verdict.from} to worker ${verdict.to}` : `${verdict.from_host} to ${verdict.to_host}`);

const SENTENCES = {
  slow_worker: verdict => `${subject(verdict)} is slow`,
  skew: verdict => `${subject(verdict)} has too much of the work`,
  slow_link: verdict => `the link from ${ends(verdict)} is slow`,
  slow_network: verdict => `the network of ${subject(verdict)} is slow`,
  silent_worker: verdict => `${subject(verdict)} has gone silent`,
  slow_operator: verdict => `the whole “${verdict.op}” stage is the limit`,
  stalled: verdict => (verdict.cycle ? `workers ${someOf(verdict.cycle, 6)} are waiting for each other`
    : "from" in verdict ? `a message from ${ends(verdict)} never arrived` : "every worker is waiting"),
};

export function sentence(verdict) {
  const text = verdict.kind in SENTENCES ? SENTENCES[verdict.kind](verdict) : verdict.kind;
  return text[0].toUpperCase() + text.slice(1);
}

// Only a complete report may look like good news.
export function summary({verdict, complete, missing, workers}) {
  if (isFinding(verdict.kind)) return {tone: "bad", label: KINDS[verdict.kind], title: sentence(verdict)};
  if (verdict.kind === "none" && complete) {
    const title = verdict.saturated ? "The job is evenly at its limit" : "Nothing is holding the job up";
    return {tone: "good", label: KINDS.none, title};
  }
  const title = missing.length === 0 ? "Events are missing"
    : `Events are missing from ${count(missing.length)} of ${plural(workers.length, "worker")}`;
  return {tone: "warn", label: KINDS.unknown, title};
}

function facts(report, when) {
  const {verdict, complete, missing, workers} = report;
  const finding = isFinding(verdict.kind);
  const lacking = missing.length > 0 ? `${count(missing.length)} of ${count(workers.length)} missing` : "Storage lost";
  return html("dl", {class: "facts"}, [
    finding && ["Restart", verdict.restart_helps ? "May help" : "Will not help"],
    verdict.process && ["Process", verdict.process],
    verdict.share > 0 && ["Critical path", percent(verdict.share)],
    verdict.gain > 1.05 && ["If fixed", `${times(verdict.gain)} faster`],
    finding && ["Going on for", duration(verdict.windows)],
    complete ? ["Complete", `All ${plural(workers.length, "worker")}`] : ["Partial", lacking, "warn"],
    when,
  ].filter(Boolean).map(([name, value, tone]) =>
    html("div", {class: tone}, html("dt", {}, name), html("dd", {}, value))));
}

// The report's chain follows the heaviest waits, which need not lead to the culprit. Only one that does is shown.
function chainSteps(report) {
  const {chain: steps = [], path, verdict} = report;
  if (verdict.cycle) return verdict.cycle.slice(0, MAX_CHAIN).map(worker => ({worker}));
  if (aboutLinks(verdict)) {
    const message = path.find(entry => blamesStep(report, entry));
    return message ? [{worker: message.to}, {worker: message.from}] : [];
  }
  const leads = steps.length > 1 && blamesStep(report, {kind: "run", ...steps[steps.length - 1]});
  return leads ? steps.slice(-MAX_CHAIN) : [];
}

function chain(report) {
  const {verdict, workers} = report;
  const steps = chainSteps(report);
  const byLink = aboutLinks(verdict);
  return steps.length > 0 && html("ol", {class: "chain", "aria-label": "From victim to cause"}, steps.map((step, i) => {
    const {worker, op, share} = step;
    const cause = i === steps.length - 1 && share !== undefined;
    const role = share === undefined ? (byLink && i > 0 ? "the sender" : "blocked")
      : `${cause ? "the cause" : "blocked"}, ${percent(share)} of the path`;
    return html("li", {},
      i > 0 && html("span", {class: byLink ? "arrow bad" : "arrow"},
        byLink ? "waits on the link from" : "waits for"),
      html("a", {href: link({worker}), class: cause && "bad"},
        html("b", {}, `Worker ${worker}`, op && ` · ${op}`),
        html("span", {}, [(workers[worker] || {}).host, role].filter(Boolean).join(" · "))));
  }), verdict.cycle && html("li", {}, html("span", {class: "arrow bad"}, `round to worker ${verdict.cycle[0]} again`)));
}

function caveats({missing, given_up: givenUp, conflicts, verdict}) {
  const listed = (reason, text) => {
    const workers = missing.filter(entry => entry.reason === reason).map(entry => entry.worker);
    return workers.length > 0 && `${text} ${workers.length > 1 ? "workers" : "worker"} ${someOf(workers, 12)}.`;
  };
  return [
    listed("silent", "Nothing came in time from"),
    listed("dropped", "Events were dropped by"),
    givenUp && "An operator gave up storage for this window, so events may be absent.",
    conflicts && `Two processes used the same worker number: ${someOf(conflicts)}.`,
    verdict.second && `Also: ${verdict.second.text}`,
  ].filter(Boolean).map(text => html("p", {class: "caveat"}, text));
}

const card = ({tone, label, title}, body, aside) =>
  html("div", {class: `card verdict ${tone}`},
    html("div", {}, html("p", {class: "label"}, label), html("h1", {"aria-live": "polite"}, title), body), aside);

// `when` is a fact about the report's age.
export const verdictCard = (report, when) =>
  card(summary(report), [
    html("p", {class: "text"}, report.verdict.text),
    (report.complete || report.verdict.kind !== "none") && html("p", {class: "text advice"}, report.verdict.advice),
    caveats(report), facts(report, when),
  ], chain(report));

// Takes the verdict's place when there is no answer to be trusted.
export const noAnswerCard = trouble =>
  card(trouble, trouble.details.map(detail => detail && html("p", {class: "text"}, detail)));
