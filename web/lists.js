// The job's incidents, and the analyzer's own health.

import {heading, html, table, term} from "./dom.js";
import {causeOf, headline} from "./findings.js";
import {isCurrent} from "./jobs.js";
import {link, only} from "./place.js";
import {source} from "./source.js";
import {bytes, dated, duration, percent, qualifier, span, zoned} from "./words.js";

// An incident is only known to go on while reports keep coming.
function extent({from, to, ongoing}, {job, error}) {
  const length = duration(to + 1 - from);
  if (ongoing && !error && isCurrent(job)) {
    return [`Since ${zoned(from)} · `, html("span", {class: "bad"}, `${length} so far`)];
  }
  return `${span(from, to)} · ${ongoing ? `${length} at the last report` : length}`;
}

function incidentItem(incident, view) {
  const {from, to, peak, verdict, standing, lost_ms: lostMs, last_culprit: lastCulprit} = incident;
  const {pins, job, report, live} = view;
  const pin = pins && pins.pins.find(pinned => pinned.from <= from && from <= pinned.to);
  const shown = !live && report && from <= report.window && report.window <= to;
  const href = link(only({job: job.job, at: source.nearest(Math.max(peak, job.first))}));
  return html("li", {},
    html("a", {href, "aria-current": shown && "true"}, headline(verdict)),
    html("span", {class: "muted"}, extent(incident, view),
      lastCulprit && lastCulprit !== incident.culprit && ` · last named ${lastCulprit}`,
      qualifier({...verdict, standing}) && [" · ", term(qualifier({...verdict, standing}))],
      verdict.cause && verdict.cause !== "unknown" && ` · ${causeOf(verdict)}`,
      lostMs > 0 && !standing ? ` · ${duration(lostMs / 1000)} lost`
        : verdict.share > 0 && ` · up to ${percent(verdict.share)} of the path`,
      pin && [" · ", term("Bundle"), ": ", html("a", {href: source.bundleUrl(job.job, pin)}, "download")]));
}

export function incidentsCard(view) {
  const {incidents, incidentsError, job, here, fromFile} = view;
  const list = incidents ? incidents.incidents : [];
  const more = incidents && incidents.more;
  const older = more && !fromFile && link({job: job.job, until: Math.max(list[list.length - 1].from, job.first)});
  const title = heading("Incidents",
    here.until ? `up to ${zoned(here.until)}` : more && fromFile ? "the newest only" : "newest first",
    html("nav", {class: "choices", "aria-label": "Pages of incidents"},
      here.until && html("a", {href: link({until: undefined})}, "Newest"), older && html("a", {href: older}, "Older")));
  if (!incidents) return [title, html("p", {class: "muted"}, incidentsError ? incidentsError.message : "Loading…")];
  const note = incidents.aged_out && !more ? `Cannot tell of older ones: ${incidents.aged_out}.`
    : list.length === 0 && `None since ${zoned(job.first)}.`;
  return [title,
    list.length > 0 && html("ol", {class: "incidents scroll"}, list.map(incident => incidentItem(incident, view))),
    note && html("p", {class: "muted"}, note)].filter(Boolean);
}

function peerState({live, ready, accepting, disk_full: diskFull, draining, drained}) {
  if (!live) return ["Down", "bad"];
  if (draining || drained) return [drained ? "Drained" : "Draining", "warn"];
  if (diskFull) return ["Disk full", "bad"];
  if (!ready) return ["Catching up", "warn"];
  return accepting ? ["Ready", "good"] : ["Takes no events", "bad"];
}

export function healthCard({status, job, error}) {
  if (!status) return [];
  const used = ({bytes: held, budget_bytes: budget}) => `${bytes(held)} of ${bytes(budget)}`;
  const waiting = job && job.waiting_for;
  const facts = [
    job && ["Next report", waiting ? html("span", {class: "warn"}, `Waiting for ${waiting}`)
      : job.running ? "On time" : "None: the job has stopped"],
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
        facts.filter(Boolean).map(([name, value]) => [html("dt", {}, term(name)), html("dd", {}, value)]))),
  ];
}
