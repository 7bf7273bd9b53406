// How the verdict was reached: the symptom, and each suspect's excess and test.

import {bar, heading, html, table} from "./dom.js";
import {duration, partLost, percent, times} from "./words.js";

const figures = ({health: {throughput, latency} = {}, verdict: {lost_ms: lostMs, standing}}) => [
  throughput !== undefined && `Throughput is ${percent(throughput)} of usual`,
  latency !== undefined && `Latency is ${times(latency)} usual`,
  lostMs > 0 && !standing && `The incident has cost ${duration(lostMs / 1000)}`,
];

// The row of the whole job tests whether there is any harm.
const outcome = (kind, holds) =>
  (kind === "unexplained" ? (holds ? "Harmed" : "Not shown to be harmed") : holds ? "Accused" : "Not accused");

export function explanationCard({report}) {
  const {symptom, harm = 0, step_ms: stepMs, threshold, suspects = []} = report.explanation;
  const row = ({kind, label, excess = 0, test = 0, accused}) => [
    html("span", {class: accused && "bad"}, label), percent(excess),
    bar(Math.min(test / threshold, 1), accused ? "culprit" : "other"), outcome(kind, accused),
  ];
  return [
    heading("How the verdict was reached", stepMs > 0 && `one step of the job takes ${duration(stepMs / 1000)}`),
    html("p", {}, symptom, harm > 0 && ` It loses ${partLost(harm, report.health)}.`),
    html("p", {class: "muted"}, figures(report).filter(Boolean).join(" · ")),
    suspects.length > 0 && [
      table(["Suspect", "Excess", "Evidence so far", ""], suspects.map(row)),
      html("p", {class: "muted"}, "Excess is the part of the job’s time that a suspect took beyond what was expected. ",
        "It adds up while it lasts, and a full bar accuses."),
    ],
  ];
}
