// Going to a time, and taking the moment shown away.

import {html} from "./dom.js";
import {go} from "./place.js";
import {source} from "./source.js";

const UNIT_SECONDS = {s: 1, m: 60, min: 60, h: 3600, d: 86400};
const SMALLEST_MILLISECONDS = 1e12;
const WINDOWS_BEFORE = 5;
const HORIZON_WINDOWS = 10;  // before its first, that a bundle needs
const SECONDS_TO_CLICK = 5, NEARLY_FULL = 0.9;

// The window of a time as the commands take it, or of a time of day that was last up to `now`; or else NaN.
function parseTime(text, now) {
  const ago = text.match(/^(\d+(?:\.\d+)?) *(s|min|m|h|d)(?: ago)?$/);
  if (ago) return Math.floor(now - ago[1] * UNIT_SECONDS[ago[2]]);
  if (/^\d{9,13}(\.\d+)?$/.test(text)) return Math.floor(text >= SMALLEST_MILLISECONDS ? text / 1000 : text);
  const clock = text.match(/^([01]?\d|2[0-3]):([0-5]\d)(?::([0-5]\d))?$/);
  if (clock) {
    const date = new Date(now * 1000);
    date.setHours(clock[1], clock[2], clock[3] || 0, 0);
    if (date > now * 1000) date.setDate(date.getDate() - 1);
    return date / 1000;
  }
  const iso = text.replace(/ ?UTC$/, "Z").replace(" ", "T").replace(/^\d{4}-\d\d-\d\d$/, "$&T00:00");
  // Date would take the 30th of February for a day of March.
  const [day] = iso.match(/^\d{4}-\d\d-\d\d/) || [];
  return day && String(new Date(day).toJSON()).startsWith(day) ? Math.floor(Date.parse(iso) / 1000) : NaN;
}

export function listenToTimeField(field, currentView) {
  field.addEventListener("input", () => field.setCustomValidity(""));
  field.form.addEventListener("submit", event => {
    event.preventDefault();
    const {job, now, fromFile} = currentView();
    if (!job) return;
    const at = parseTime(field.value.trim(), fromFile ? job.last + 1 : now);
    if (at >= 0) return go({job: job.job, at: source.nearest(at), until: undefined});
    field.setCustomValidity("Give 14:05, 2027-01-15 14:05:30, 2027-01-15T08:00:03Z, Unix seconds, or a time ago: 5m");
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
      title: "A bundle, for holdup analyze, replay and export"}, "events")],
  ];
}
