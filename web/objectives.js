// The job's objectives, and those of its settings that holdup could not read.

import {count, duration} from "./words.js";

const TERMS = {
  latency: ["Latency at most", duration],
  backlog: ["Backlog at most", count],
  throughput: ["Throughput at least", value => `${count(value)}/s`],
  progress: ["Progress at least every", duration],
};
const UNMEASURED = {
  starting: "The job is starting",
  ended: "The job has ended",
  missing: "Events are missing",
  unseen: "Some work cannot be seen",
  unobserved: "holdup has had a gap",
};

function fact({name, limit, value, met, note, lost, breached_s: breached}) {
  const [words, figure] = TERMS[name] || [name, count];
  const title = `${words} ${figure(limit)}`;
  if (met === null) return [title, UNMEASURED[note] || "Not measured", lost ? "bad" : "warn"];
  if (met) return [title, note === "idle" ? "Met: nothing to do" : `Met: ${figure(value)}`];
  return [title, `Breached for ${duration(breached)}: ${figure(value)}`, "bad"];
}

export const objectiveFacts = ({objectives = []}) => objectives.map(fact);

// {tone, label, title} in the place of an all-clear, unless all objectives are met.
export function unmetObjectives({objectives = []}) {
  const named = test => objectives.filter(test).map(({name}) => name).join(" and ");
  const breached = named(({met}) => met === false), unknown = named(({met, note}) => met === null && note !== "ended");
  if (breached) return {tone: "bad", label: "Breached", title: `The objective for ${breached} is not met`};
  return unknown && {tone: "warn", label: "Not measured", title: `The objective for ${unknown} cannot be checked`};
}

export const ignoredSettings = ({bad_settings: bad = {}}) => Object.entries(bad)
  .flatMap(([name, problems]) => problems.map(problem => `Ignored in HOLDUP_${name.toUpperCase()}: ${problem}`));
