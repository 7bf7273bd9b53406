// The places that have changed, the likeliest first. They are measurements, so they take no tone from the verdict.

import {html, table} from "./dom.js";
import {partLink} from "./lookup.js";
import {linkToPart} from "./place.js";
import {percent} from "./words.js";

const row = ({text, worker, process, host, excess}) => [
  text, worker !== undefined && html("a", {href: linkToPart({worker})}, String(worker)),
  partLink("process", process), partLink("host", host), excess > 0 && percent(excess),
];

export const suspectsTable = ({suspects = []}) => suspects.length > 0 &&
  html("div", {class: "suspects"}, table(["Suspects", "Worker", "Process", "Host", "Excess"], suspects.map(row)));
