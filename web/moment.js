// Going to a time, and taking the moment shown away.

import {html} from "./dom.js";
import {go} from "./place.js";
import {source} from "./source.js";
import {TERMS} from "./terms.js";
import {parseTime} from "./times.js";

const WINDOWS_BEFORE = 5;
const HORIZON_WINDOWS = 10;  // before its first, that a bundle needs
const SECONDS_TO_CLICK = 5, NEARLY_FULL = 0.9;

export function listenToTimeField(field, currentView) {
  field.addEventListener("input", () => field.setCustomValidity(""));
  field.form.addEventListener("submit", event => {
    event.preventDefault();
    const {job, now, fromFile} = currentView();
    if (!job) return;
    const text = field.value.trim().replace(/\s+/g, " ");
    if (/^(now|live)$/i.test(text)) return go({job: job.job, at: fromFile ? job.last : undefined, until: undefined});
    const at = parseTime(text, fromFile ? job.last + 1 : now);
    if (at >= 0) return go({job: job.job, at: source.nearest(at), until: undefined});
    field.setCustomValidity("Give 14:05, 15 Jan 14:05:30, 2027-01-15T08:00:03Z, Unix seconds, now, or a time ago: 5m");
    field.reportValidity();
  });
}

// A full store loses its oldest second every second.
function hasRawEvents({segments, retained_seconds: retained, time_ms: timeMs}, window, now) {
  const oldest = timeMs / 1000 - retained;
  const isFull = segments.bytes > NEARLY_FULL * segments.budget_bytes;
  return isFull ? now - window + SECONDS_TO_CLICK < retained : oldest < window + 2;
}

// The events are offered while the peers still have them, raw or pinned.
export function downloads({job, report, status, pins, now, fromFile}) {
  if (fromFile || !report || report.early) return null;
  const {window} = report;
  const first = Math.max(window - WINDOWS_BEFORE, job.first);
  const isRaw = status && hasRawEvents(status, Math.max(first - HORIZON_WINDOWS, job.first), now);
  const events = isRaw ? {from: first, to: window}
    : pins && pins.pins.find(({from, to}) => from <= window && window <= to);
  const name = `${job.job}-${window}`;
  return [
    "Download ",
    html("a", {href: source.reportUrl(job.job, window), download: `${name}.json`}, "report"),
    events && [" · ", html("a", {href: source.bundleUrl(job.job, events), download: `${name}.bundle`,
      title: TERMS.get("Bundle")}, "events")],
  ];
}
