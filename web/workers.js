// A heat map of the workers, grouped by host. Hosts keep their places from one second to the next.

import {SHARE_STEPS, aboutLinks, blamesWorker, heat} from "./culprit.js";
import {choices, heading, html, legend, svg} from "./dom.js";
import {go, link, linkToPart, only} from "./place.js";
import {onlySome, rowOf} from "./rows.js";
import {byName, count, percent, plural} from "./words.js";

const BUSY_STEPS = [0.1, 0.3, 0.5, 0.7, 0.9];
const MAX_LABELLED_HOSTS = 260;
const MAX_FULL_LABELS = 40, SHORT_LABEL = 9;

function byHost(workers) {
  const hosts = new Map();
  for (const worker of workers) {
    const host = worker.host || worker.process || "";
    (hosts.get(host) || hosts.set(host, []).get(host)).push(worker);
  }
  return [...hosts].sort(([a], [b]) => byName(a, b));
}

// Many hosts leave little room, so each is called by the end of its name, without the start and domain that all share.
function shortLabels(names) {
  if (names.length <= MAX_FULL_LABELS) return names;
  const shared = pattern => {
    const part = (names[0].match(pattern) || [""])[0];
    return names.every(name => (name.match(pattern) || [""])[0] === part) ? part.length : 0;
  };
  const [start, domain] = [shared(/^\D*[-_.]/), shared(/\.[a-z].*$/i)];
  return names.map(name => {
    const own = [...name.slice(0, name.length - domain)];
    if (own.length <= SHORT_LABEL) return own.join("");
    return `…${own.slice(Math.max(start, own.length - SHORT_LABEL + 1)).join("")}`;
  });
}

function describe(report, worker) {
  const missing = report.missing.find(entry => entry.worker === worker.worker);
  return [
    `Worker ${worker.worker}`, worker.name, worker.op, worker.process, worker.host,
    `${percent(worker.share)} of the path`, `${percent(worker.busy)} busy`, plural(worker.events, "event"),
    worker.outside && `${percent(worker.outside)} waiting for outside systems`,
    worker.backlog && `${plural(worker.backlog, "record")} yet to read`,
    missing && `events missing (${missing.reason})`, worker.ended && "ended",
    worker.absent && "only named by other workers",
    worker.clock_offset_us && `clock moved by ${count(worker.clock_offset_us / 1000)} ms`,
  ].filter(Boolean).join(" · ");
}

function grid(workers, size, width, classOf) {
  const fitting = Math.max(Math.floor(width / size), 1);
  const wanted = workers.length <= 64 ? Math.max(8, Math.ceil(workers.length / 4)) : fitting;
  const columns = Math.min(workers.length, fitting, wanted);
  const height = Math.ceil(workers.length / columns) * size;
  return svg("svg", {width: columns * size, height}, workers.map((worker, i) =>
    svg("rect", {
      x: i % columns * size + 1, y: Math.floor(i / columns) * size + 1, width: size - 2, height: size - 2, rx: 2,
      class: classOf(worker), "data-worker": worker.worker,
    })));
}

export function workersCard({report, here}, width) {
  const {workers} = report;
  const busy = here.colour === "busy";
  const missing = new Set(report.missing.filter(({reason}) => reason !== "refused").map(({worker}) => worker));
  const byLink = aboutLinks(report.verdict);
  const isChosen = worker =>
    ["worker", "process", "host"].some(field => field in worker && worker[field] === here[field]);
  const classOf = worker => [
    !byLink && blamesWorker(report, worker) ? "culprit" : missing.has(worker.worker) ? "partial"
      : busy ? heat(worker.busy, BUSY_STEPS) : heat(worker.share),
    byLink && blamesWorker(report, worker) ? " link-end" : "",
    isChosen(worker) ? " chosen" : "",
  ].join("");
  const hosts = byHost(workers);
  const groups = hosts.length > MAX_LABELLED_HOSTS ? [["", hosts.flatMap(([, members]) => members)]] : hosts;
  const labels = shortLabels(groups.map(([host]) => host));
  const size = workers.length <= 64 ? 24 : workers.length <= 256 ? 16 : width < 640 ? 9 : 11;
  const steps = (busy ? BUSY_STEPS : SHARE_STEPS).map((step, i) => [`heat-${i + 1}`, `≥ ${percent(step)}`]);
  const chosen = rowOf(workers, here.worker);
  return [
    heading("Workers by host",
      plural(workers.length, "worker") + (hosts.length > 1 ? ` on ${count(hosts.length)} hosts` : ""),
      choices("Colour by", [["Path share", link({colour: undefined}), !busy], ["Busy", link({colour: "busy"}), busy]])),
    html("div", {class: groups.length <= MAX_FULL_LABELS ? "hosts few" : "hosts", tabindex: 0, role: "group",
      "aria-label": "Workers; the arrow keys choose one"},
    groups.map(([host, members], i) => html("figure", {},
      host && html("figcaption", {title: host, class: members.some(one => blamesWorker(report, one)) && "bad"},
        html("a", {href: linkToPart({[members[0].host ? "host" : "process"]: host}), tabindex: -1}, labels[i])),
      grid(members, size, width, classOf)))),
    report.focus && html("p", {class: "muted"}, onlySome(report)),
    legend([["heat-0", "less"], ...steps, byLink ? ["link-end", "at a slow link"] : ["culprit", "the culprit"],
      ["partial", "events missing"]]),
    html("p", {class: chosen ? "detail" : "detail muted", role: "status"},
      chosen ? describe(report, chosen)
        : "Choose a worker to see it beside comparable ones, or a host’s name for its figures."),
  ];
}

export function listenToWorkers(section, currentView) {
  const workerOf = ({target}) => rowOf(currentView().report.workers, Number(target.dataset.worker));
  section.addEventListener("click", event => workerOf(event) && go(only({worker: workerOf(event).worker})));
  section.addEventListener("pointerover", event => {
    section.title = workerOf(event) ? describe(currentView().report, workerOf(event)) : "";
  });
  section.addEventListener("keydown", event => {
    if (!event.target.matches(".hosts") || event.altKey) return;
    const {report, here} = currentView();
    const hosts = byHost(report.workers).map(([, members]) => members.map(({worker}) => worker));
    const all = hosts.flat();
    if (all.length === 0) return;
    const host = hosts.findIndex(members => members.includes(here.worker));
    const targets = {
      ArrowLeft: all[Math.max(all.indexOf(here.worker) - 1, 0)],
      ArrowRight: all[Math.min(all.indexOf(here.worker) + 1, all.length - 1)],
      ArrowUp: hosts[Math.max(host - 1, 0)][0],
      ArrowDown: hosts[Math.min(host + 1, hosts.length - 1)][0],
      Escape: undefined,
    };
    if (!(event.key in targets)) return;
    go(only({worker: targets[event.key]}));
    event.preventDefault();
  });
}
