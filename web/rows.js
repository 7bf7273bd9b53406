// A report's rows are in the order of their workers' numbers, which may have gaps.

import {count} from "./words.js";

// A large job's report has rows for only some of its workers.
export const sizeOf = ({focus, workers}) => (focus ? focus.of : workers.length);
export const onlySome = ({focus, workers}) => (focus
  ? `This report has ${count(workers.length)} of the job’s ${count(focus.of)} workers: ` +
    "a sample, and those that stand out. “holdup workers” lists them all."
  : "");

export function rowOf(workers, number) {
  let [low, high] = [0, workers.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (workers[middle].worker < number) low = middle + 1;
    else high = middle;
  }
  return low < workers.length && workers[low].worker === number ? workers[low] : undefined;
}
