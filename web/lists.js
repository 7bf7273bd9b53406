// The job's incidents, and the analyzer's own health.

import {heading, html, table} from "./dom.js";
import {link} from "./place.js";
import {source} from "./source.js";
import {sentence} from "./verdict.js";
import {bytes, dated, duration, percent, waitingFor} from "./words.js";

export function incidentsCard({incidents, incidentsError, pins, job, report}) {
  const title = heading("Incidents", incidents && incidents.more ? "the newest only" : "newest first");
  if (!incidents) return [title, html("p", {class: "muted"}, incidentsError ? incidentsError.message : "Loading…")];
  if (incidents.incidents.length === 0) return [title, html("p", {class: "muted"}, `None since ${dated(job.first)}.`)];
  return [title, html("ol", {class: "incidents scroll"}, incidents.incidents.map(incident => {
    const {from, to, peak, verdict, ongoing} = incident;
    const pin = pins && pins.pins.find(pinned => pinned.from <= from && from <= pinned.to);
    const shown = report && from <= report.window && report.window <= to;
    const href = link({job: job.job, at: Math.max(peak, job.first), worker: undefined});
    return html("li", {},
      html("a", {href, "aria-current": shown && "true"}, sentence(verdict)),
      html("span", {class: "muted"}, `${dated(from)} · `,
        html("span", {class: ongoing && "bad"}, duration(to + 1 - from), ongoing && " so far"),
        verdict.share > 0 && ` · up to ${percent(verdict.share)} of the path`,
        pin && [" · ", html("a", {href: source.bundleUrl(job.job, pin), title: "For holdup replay"}, "Bundle")]));
  }))];
}

function peerState({live, ready, accepting, draining, drained}) {
  if (!live) return ["Down", "bad"];
  if (draining || drained) return [drained ? "Drained" : "Draining", "warn"];
  if (!ready) return ["Catching up", "warn"];
  return accepting ? ["Ready", "good"] : ["Takes no events", "bad"];
}

export function healthCard({status, job, error}) {
  if (!status) return [];
  const used = ({bytes: held, budget_bytes: budget}) => `${bytes(held)} of ${bytes(budget)}`;
  const waiting = job && waitingFor(job);
  const facts = [
    job && ["Next report", waiting ? html("span", {class: "warn"}, `Waiting for ${waiting}`)
      : job.running ? "Waiting for nobody" : "None: the job has stopped"],
    ["Ledger", status.ledger],
    ["Raw events", `${used(status.segments)}: the last ${duration(status.retained_seconds)}`],
    ["Written a day", bytes(status.written_bytes_per_day)],
    ["Reports", used(status.reports)],
    ["Pinned incidents", used(status.incidents)],
  ];
  return [
    heading("Analyzer", error ? `as it was at ${dated(status.time_ms / 1000)}` : `as seen by ${status.self}`),
    html("div", {class: error && "old"},
      table(["Peer", "State", "Clock"], status.peers.map(peer => {
        const [text, tone] = peerState(peer);
        const offset = peer.live && duration(peer.clock_offset_us / 1e6);
        return [peer.address, html("span", {class: `state ${tone}`}, text), offset];
      })),
      html("dl", {class: "pairs"},
        facts.filter(Boolean).map(([name, value]) => [html("dt", {}, name), html("dd", {}, value)]))),
  ];
}
