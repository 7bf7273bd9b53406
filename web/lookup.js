// Looking up a worker, process or host, and the figures of a process or host beside the others'.

import {blamesWorker} from "./culprit.js";
import {heading, html, table} from "./dom.js";
import {linkToPart} from "./place.js";
import {onlySome, rowOf} from "./rows.js";
import {byName, count, duration, median, percent, plural, times, workerName} from "./words.js";

const MAX_MATCHES = 12, MAX_ROWS = 200;

const sum = (workers, field) => workers.reduce((total, worker) => total + worker[field], 0);
const mean = (workers, field) => sum(workers, field) / workers.length;

// A Map from each value of `field` to its workers.
export function groupBy(workers, field) {
  const groups = new Map();
  for (const worker of workers) {
    if (!groups.has(worker[field])) groups.set(worker[field], []);
    groups.get(worker[field]).push(worker);
  }
  return groups;
}

export const partLink = (field, name) => name && html("a", {href: linkToPart({[field]: name})}, name);
export const workerLink = worker => html("a", {href: linkToPart({worker: worker.worker})}, workerName(worker));

// Exact matches first, then those that end with the text, as "-12" does.
function matches(workers, query) {
  const text = query.trim().toLowerCase();
  const closeness = name => {
    const lower = String(name === undefined ? "" : name).toLowerCase();
    return lower === text ? 3 : lower.endsWith(text) ? 2 : lower.includes(text) ? 1 : 0;
  };
  const groups = ["host", "process"].flatMap(field => [...groupBy(workers, field)].filter(([name]) => name)
    .map(([name, members]) => ({field, name, members, closeness: closeness(name)})));
  const singles = workers.map(worker => ({
    field: "worker", name: workerName(worker), members: [worker],
    closeness: text.replace(/^worker */, "") === String(worker.worker) ? 3 : closeness(worker.name),
  }));
  return [...groups, ...singles].filter(match => match.closeness > 0)
    .sort((a, b) => b.closeness - a.closeness || byName(a.name, b.name));
}

function stateOf(report, workers) {
  const missing = report.missing.filter(entry => workers.some(({worker}) => worker === entry.worker)).length;
  if (workers.some(worker => blamesWorker(report, worker))) return html("span", {class: "bad"}, "Named in the verdict");
  if (missing > 0) return html("span", {class: "warn"}, "Events missing");
  return workers.every(({ended}) => ended) ? "Ended" : "";
}

function matchesView(report, query) {
  const found = matches(report.workers, query);
  return [
    heading(`Matches for “${query}”`,
      found.length > MAX_MATCHES ? `the first ${MAX_MATCHES} of ${count(found.length)}` : ""),
    report.focus && html("p", {class: "muted"}, onlySome(report)),
    found.length === 0 ? html("p", {class: "muted"},
      `No worker, process or host of this ${report.focus ? "report" : "job"} has that in its name.`)
      : table(["Name", "Is", "Path share", "Busy", ""], found.slice(0, MAX_MATCHES).map(({field, name, members}) => [
        field === "worker" ? workerLink(members[0]) : partLink(field, name),
        field === "worker" ? ["a worker", members[0].host].filter(Boolean).join(" on ")
          : `a ${field} with ${plural(members.length, "worker")}`,
        percent(sum(members, "share")), percent(mean(members, "busy")), stateOf(report, members),
      ])),
  ];
}

// A worker's time per record, over the median of the workers elsewhere that run the same operator.
function paceAgainst(elsewhere) {
  const typical = new Map([...groupBy(elsewhere.filter(worker => worker.ns_per_record), "op")]
    .map(([op, workers]) => [op, median(workers.map(worker => worker.ns_per_record))]));
  return worker => worker.ns_per_record / typical.get(worker.op) || undefined;
}

function partView(report, field, name) {
  const groups = groupBy(report.workers, field);
  const title = field === "worker" ? workerName(rowOf(report.workers, name) || {worker: name})
    : `${field === "host" ? "Host" : "Process"} ${name}`;
  const close = html("a", {class: "hint", href: linkToPart({})}, "Close");
  if (!groups.has(name)) return [heading(title, onlySome(report) || "is not part of the job in this second", close)];
  const members = groups.get(name);
  const others = [...groups].filter(([other]) => other !== name && other !== undefined).map(([, workers]) => workers);
  const pace = paceAgainst(others.flat());
  const figure = (label, of, format) => html("div", {}, html("dt", {}, label), html("dd", {}, format(of(members)),
    others.length > 0 && html("span", {class: "muted"}, ` others ${format(median(others.map(of)))}`)));
  const [slowest] = members.filter(pace).sort((a, b) => pace(b) - pace(a));
  const row = worker => [
    workerLink(worker), worker.op, partLink("process", worker.process), partLink("host", worker.host),
    percent(worker.share),
    [percent(worker.busy), worker.outside && `, and ${percent(worker.outside)} waiting outside`],
    [worker.records && count(worker.records), worker.backlog && ` (${count(worker.backlog)} unread)`],
    worker.ns_per_record && [duration(worker.ns_per_record / 1e9), pace(worker) && ` (${times(pace(worker))})`],
    stateOf(report, [worker]),
  ];
  return [
    heading(title, field !== "worker" && `${plural(members.length, "worker")}; “others” is the median ${field}`, close),
    field !== "worker" && html("dl", {class: "facts"},
      figure("Path share", workers => sum(workers, "share"), percent),
      figure("Busy", workers => mean(workers, "busy"), percent),
      figure("Events", workers => sum(workers, "events"), count),
      slowest && html("div", {}, html("dt", {}, "Time per record"),
        html("dd", {}, times(pace(slowest)),
          html("span", {class: "muted"}, ` that of the same work elsewhere, in ${workerName(slowest)}, its slowest`)))),
    table(["Worker", "Operator", "Process", "Host", "Path share", "Busy", "Records", "Time per record", ""],
      [...members].sort((a, b) => b.share - a.share).slice(0, MAX_ROWS).map(row)),
    members.length > MAX_ROWS && html("p", {class: "muted"}, `The ${MAX_ROWS} with most of the path.`),
  ];
}

export const isLookingUp = here => [here.find, here.host, here.process, here.worker].some(one => one !== undefined);

export function lookupCard({report, here}) {
  if (here.find !== undefined) return matchesView(report, here.find);
  const field = ["host", "process", "worker"].find(one => here[one] !== undefined);
  return partView(report, field, here[field]);
}
