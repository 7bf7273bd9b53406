// Which parts of a report its verdict blames.

import {isFinding} from "./words.js";

export const aboutLinks = ({kind}) => kind === "slow_link" || kind === "slow_network";

// For a link, those at its ends.
export function blamesWorker({verdict}, worker) {
  if (!worker || !isFinding(verdict.kind)) return false;
  if (verdict.cycle) return verdict.cycle.includes(worker.worker);
  if ("worker" in verdict) return worker.worker === verdict.worker;
  if ("from" in verdict) return worker.worker === verdict.from || worker.worker === verdict.to;
  if ("from_host" in verdict) return worker.host === verdict.from_host || worker.host === verdict.to_host;
  if ("process" in verdict) return worker.process === verdict.process;
  return "host" in verdict && worker.host === verdict.host;
}

// For an entry of the report's `path` or `trace`.
export function blamesStep(report, step) {
  const {verdict, workers} = report;
  if (verdict.kind === "slow_operator") return step.kind === "run" && step.op === verdict.op;
  if (!aboutLinks(verdict)) return blamesWorker(report, workers[step.worker]);
  if (step.kind !== "message") return false;
  const [from, to] = [workers[step.from], workers[step.to]];
  if (verdict.kind === "slow_network") return blamesWorker(report, from) || blamesWorker(report, to);
  if ("from" in verdict) return step.from === verdict.from && step.to === verdict.to;
  return Boolean(from && to) && from.host === verdict.from_host && to.host === verdict.to_host;
}

// The step from 0 to 5 of the scale that colours a share of the path.
export const SHARE_STEPS = [0.001, 0.01, 0.05, 0.15, 0.4];
export const heat = (value, steps = SHARE_STEPS) => `heat-${steps.filter(step => value >= step).length}`;
