// The answer: how the job is doing, who holds it up, where and why, whether to restart, and how far it can be trusted.

import {aboutLinks, blamesStep, culprits} from "./culprit.js";
import {html, table, term} from "./dom.js";
import {causeOf, ends, headline, restartAdvice, sentence, subject} from "./findings.js";
import {partLink} from "./lookup.js";
import {ignoredSettings, objectiveFacts, unmetObjectives} from "./objectives.js";
import {linkToPart} from "./place.js";
import {rowOf, sizeOf} from "./rows.js";
import {suspectsTable} from "./suspects.js";
import {
  KINDS, capital, count, duration, isFinding, isHarmed, partLost, percent, plural, qualifier, someOf, times, toneOf,
  workerName,
} from "./words.js";

const MAX_CHAIN = 4;
const KEEPS_UP = 0.9;  // of the usual throughput
const HEALTH_TONES = {slower: "bad", stopped: "bad", unknown: "warn"};

// The job's own workers that lack events. A refused one belongs to another launch.
const lacking = ({missing}) => missing.filter(({reason}) => reason !== "refused").length;
// Whether all that is missing is the word of processes that others have replaced.
const onlyReplaced = ({missing}) => missing.length > 0 && missing.every(({replaced}) => replaced);

// The processes of the silent workers, by name and host.
function lostProcesses({missing, workers}) {
  const rows = missing.filter(({reason}) => reason === "silent").map(({worker}) => rowOf(workers, worker) || {});
  return [...new Set(rows.filter(row => row.process).map(({process, host}) => process + (host ? ` on ${host}` : "")))];
}

export function summary(report) {
  const said = gist(report);
  return report.early ? {...said, label: `${said.label}, early`} : said;
}

// Only a complete report may look like good news.
function gist(report) {
  const {verdict, complete, missing, events, health = {}} = report;
  if (isFinding(verdict.kind)) {
    const label = [KINDS[verdict.kind] || verdict.kind, qualifier(verdict)].filter(Boolean).join(", ");
    return {tone: toneOf(verdict, health.state), label, title: headline(verdict)};
  }
  if (verdict.kind === "none" && complete) {
    const title = verdict.saturated ? "The job is at its limit" : "Nothing is holding the job up";
    return unmetObjectives(report) || {tone: "good", label: KINDS.none, title};
  }
  const lost = lostProcesses(report);
  const title = complete ? "There is no verdict for this second"
    : onlyReplaced(report) ? "A process that was replaced may still be running"
      : lacking(report) === 0 ? (missing.length > 0 ? "Events of another launch were refused" : "Events are missing")
        : events === 0 && lacking(report) === sizeOf(report) ? "No events came from any worker"
          : lost.length === 1 ? `No events come from process ${lost[0]}`
            : `Events are missing from ${count(lacking(report))} of ${plural(sizeOf(report), "worker")}`;
  return {tone: "warn", label: KINDS.unknown, title};
}

// Lost throughput matters more than latency.
const isOnlyLate = ({throughput, latency}) => latency !== undefined && !(throughput < KEEPS_UP);
const throughputFact = ({throughput}) => throughput !== undefined && ["Throughput", `${percent(throughput)} of usual`];

function healthFacts({health, verdict, complete}) {
  if (!health) return [];
  const {state, since_output_ms: sinceOutput} = health;
  const moving = state !== "stopped";
  return [
    state === "fine" && !complete ? ["Health", "Known only in part", "warn"]
      : ["Health", capital(state), HEALTH_TONES[state]],
    moving && (isOnlyLate(health) ? ["Latency", `${times(health.latency)} usual`] : throughputFact(health)),
    !moving && sinceOutput >= 1000 && ["No output for", duration(sinceOutput / 1000)],
    verdict.cause && (verdict.cause !== "unknown" || verdict.kind.startsWith("slow_")) && ["Cause", causeOf(verdict)],
    (verdict.line || verdict.frame) && ["Where", html("code", {}, verdict.line || verdict.frame)],
    isFinding(verdict.kind) && restartAdvice(verdict) && ["Restart", restartAdvice(verdict)],
  ];
}

const remedyFacts = ({gain, more_workers: more}) => [
  gain > 1.05 && ["If fixed", `${times(gain)} faster`],
  more && ["It needs about", `${count(more)} more ${more === 1 ? "worker" : "workers"}`],
];

const factList = list => list.some(Boolean) && html("dl", {class: "facts"},
  list.filter(Boolean).map(([name, value, tone]) =>
    html("div", {class: tone}, html("dt", {}, term(name)), html("dd", {}, value))));

function deliveries(report) {
  const {had_ended: ended = 0, absent = 0} = report;
  const all = plural(sizeOf(report), "worker");
  if (ended + absent === 0) return `All ${all}`;
  return [`${count(sizeOf(report) - ended - absent)} of ${all}`, ended > 0 && `${count(ended)} had ended`,
    absent > 0 && `${count(absent)} had not joined`].filter(Boolean).join("; ");
}

function facts(report, when, live) {
  const {verdict, complete, missing, health} = report;
  const finding = isFinding(verdict.kind);
  const gap = lacking(report) > 0 ? `${count(lacking(report))} of ${count(sizeOf(report))} missing`
    : onlyReplaced(report) ? "Replaced process unheard"
      : missing.length > 0 ? "Another launch refused" : "Storage lost";
  return [
    verdict.process && ["Process", partLink("process", verdict.process)],
    verdict.host && ["Host", partLink("host", verdict.host)],
    health && isHarmed(health.state) && verdict.excess > 0 && !verdict.standing &&
      ["Losing", partLost(verdict.excess, health)],
    health && isOnlyLate(health) && throughputFact(health),
    !health && verdict.share > 0 && ["Critical path", percent(verdict.share)],
    finding && (verdict.standing ? ["Since", "The job began"]
      : [live ? "Going on for" : "Had lasted", duration(verdict.windows)]),
    complete ? ["Complete", deliveries(report)] : ["Partial", gap, "warn"],
    when,
  ];
}

// A link is no worker's fault, so it takes the cause's place itself.
function linkSteps(report) {
  const {path, verdict} = report;
  const message = path.find(entry => blamesStep(report, entry));
  const title = verdict.kind === "slow_link" ? `The link from ${ends(verdict)}` : `The network of ${subject(verdict)}`;
  const part = "worker" in verdict ? {worker: verdict.worker} : {host: verdict.host};
  return message ? [{worker: message.to}, {title, part, share: verdict.share}] : [];
}

// The report's chain follows the heaviest waits, which need not lead to the culprit. Only one that does is shown.
function chainSteps(report) {
  const {chain: steps = [], verdict} = report;
  if (verdict.cycle) return verdict.cycle.slice(0, MAX_CHAIN).map(worker => ({worker}));
  if (aboutLinks(verdict)) return linkSteps(report);
  const {dependency} = verdict;
  const leads = steps.length > 1 && blamesStep(report, {kind: "run", dependency, ...steps[steps.length - 1]});
  return leads ? steps.slice(-MAX_CHAIN) : [];
}

function chain(report) {
  const {verdict, workers} = report;
  const steps = chainSteps(report);
  return steps.length > 0 && html("ol", {class: "chain", "aria-label": "From victim to cause"}, steps.map((step, i) => {
    const {worker, op, share, title, part = {worker}} = step;
    const cause = i === steps.length - 1 && !verdict.cycle;
    const role = (cause ? "the cause" : "blocked") + (share > 0 ? `, ${percent(share)} of the path` : "");
    const row = rowOf(workers, worker) || {worker};
    return html("li", {},
      i > 0 && html("span", {class: "arrow"}, title ? "waits for messages on" : "waits for"),
      html("a", {href: linkToPart(part), class: cause && "bad"},
        html("b", {}, title || [workerName(row), op && !row.name && ` · ${op}`]),
        html("span", {}, [row.host, role].filter(Boolean).join(" · "))));
  }), verdict.cycle && html("li", {}, html("span", {class: "arrow bad"}, `round to worker ${verdict.cycle[0]} again`)));
}

const findingsTable = (title, findings) => html("div", {class: "findings"},
  table([title, "Process", "Host", "Cause", "Excess"], findings.map(finding => [
    "worker" in finding ? html("a", {href: linkToPart({worker: finding.worker})}, sentence(finding))
      : sentence(finding),
    partLink("process", finding.process), partLink("host", finding.host), causeOf(finding),
    finding.excess > 0 && percent(finding.excess),
  ])));

function caveats(report) {
  const {missing, missed, given_up: givenUp, shed_ms: shedMs, conflicts, verdict} = report;
  const lost = lostProcesses(report);
  const listed = (reason, text) => {
    const workers = missing.filter(each => (each.replaced ? "replaced" : each.reason) === reason)
      .map(each => each.worker);
    return workers.length > 0 && `${text} ${workers.length > 1 ? "workers" : "worker"} ${someOf(workers, 12)}.`;
  };
  return [
    report.early && "This is an early answer. This second’s report is still waiting, and may say otherwise.",
    listed("late", "Events have yet to come from"),
    listed("silent", "Nothing came in time from"),
    lost.length > 0 && `${lost.length > 1 ? "Their processes are" : "The process is"} ${someOf(lost, 4)}.`,
    listed("refused", "Another launch of the job was refused as"),
    listed("replaced", "A process that was replaced may still be running"),
    shedMs
      ? `holdup is overloaded, and shed ${shedMs} ms of this second.`
      : listed("dropped", "Events were dropped by"),
    missed && `Earlier reports missed events of ${missed.length > 1 ? "workers" : "worker"} ${someOf(missed, 12)}.`,
    givenUp && "An operator gave up storage for this window, so events may be absent.",
    conflicts && `Two processes used the same worker number: ${someOf(conflicts)}.`,
    verdict.second && `Also: ${verdict.second.text}`,
  ];
}

const card = ({tone, label, title}, body, aside) =>
  html("div", {class: `card verdict ${tone}`},
    html("div", {}, html("p", {class: "label"}, label.split(/(, )/).map(term)),
      html("h1", {"aria-live": "polite"}, title), body), aside);

// `when` is a fact about the report's age, and `warning` one more caveat, if any.
export function verdictCard({report, live}, when, warning) {
  const {verdict, complete} = report;
  const all = culprits(verdict);
  return card(summary(report), [
    html("p", {class: "text"}, verdict.text),
    (complete || verdict.kind !== "none") && html("p", {class: "text advice"}, verdict.advice),
    [warning, ...caveats(report), ...ignoredSettings(report)].filter(Boolean)
      .map(text => html("p", {class: "caveat"}, text)),
    all.length > 1 && findingsTable("Culprits", all),
    factList([...healthFacts(report), ...remedyFacts(verdict)]), factList(facts(report, when, live)),
    factList(objectiveFacts(report)),
    suspectsTable(report),
    verdict.notes && verdict.notes.length > 0 && findingsTable("Notes: these do little harm", verdict.notes),
  ], chain(report));
}

// Takes the verdict's place when there is no answer to be trusted.
export const noAnswerCard = trouble =>
  card(trouble, trouble.details.map(detail => detail && html("p", {class: "text"}, detail)));
