"""Checks a run's reports against its truth, and times them."""

import math
from collections import Counter
from dataclasses import dataclass

from local_cluster import Json
from truth import Fault, Truth

PROMISED_DELAY_S = 10


@dataclass
class Seen:
    at: float  # when the report reached the benchmark, in Unix seconds
    report: Json


def spread(values: list[float]) -> Json:
    ranks = {"p50": 0.5, "p99": 0.99, "worst": 1.0} if values else {}
    ordered = sorted(values)
    return {name: round(ordered[math.ceil(share * len(values)) - 1], 2) for name, share in ranks.items()} | {
        "of": len(values)
    }


def lasting_answer_s(seen: list[Seen], truth: Truth, fault: Fault) -> float | None:
    """From the onset to the first right report after which all are right, until the fault ends."""
    lasting = None
    for one in reversed([one for one in seen if one.report["window"] in truth.windows_of(fault)]):
        if truth.judge(one.report) != "right":
            break
        lasting = one.at - truth.start - fault.onset_s
    return lasting


def grade(seen: list[Seen], truth: Truth) -> Json:
    """The window in which the job ends is checked only for its events."""
    whole = [one for one in seen if one.report["window"] in truth.windows]
    delays = [one.at - one.report["end_ms"] / 1000 for one in whole]
    verdicts = Counter(truth.judge(one.report) for one in whole)
    wrong = [one.report for one in whole if truth.judge(one.report) == "wrong"]
    incomplete = sum(not truth.is_whole(one.report) for one in seen)
    answers = {fault.spec: lasting_answer_s(whole, truth, fault) for fault in truth.faults}

    failures = [f"no lasting right answer to {spec}" for spec, answer in answers.items() if answer is None]
    if [one.report["window"] for one in whole] != list(truth.windows):
        failures.append("reports are absent or out of order")
    if incomplete:
        failures.append(f"{incomplete} reports are incomplete")
    if max(delays, default=0) > PROMISED_DELAY_S:
        failures.append(f"a report took more than {PROMISED_DELAY_S} s")
    if wrong:
        failures.append(f"wrong in second {wrong[0]['window'] - truth.windows.start}: {wrong[0]['verdict']['text']}")
    return {
        "million_events_per_s": round(sum(one.report["events"] for one in whole) / truth.duration_s / 1e6, 2),
        "events_reported": sum(one.report["events"] for one in seen),
        "complete_reports": f"{len(seen) - incomplete} of {len(seen)}",
        "verdicts": {result: verdicts[result] for result in ("right", "unsure", "lingering", "wrong")},
        "onset_to_lasting_answer_s": spread([answer for answer in answers.values() if answer is not None]),
        "close_to_report_s": spread(delays),
        "failures": failures,
    }


def combine(jobs: list[Json]) -> Json:
    """Counts are summed over the jobs, and each time is that of the job where it was worst."""

    def total(name: str) -> float:
        figures: list[float] = [job[name] for job in jobs]
        return round(sum(figures), 2)

    def worst(name: str) -> Json:
        spreads = [job[name] for job in jobs if job[name]["of"]]
        ranks = {rank: max(one[rank] for one in spreads) for rank in (spreads[0] if spreads else ())}
        return ranks | {"of": sum(one["of"] for one in spreads)}

    complete, reports = (sum(int(job["complete_reports"].split(" of ")[side]) for job in jobs) for side in (0, 1))
    return (
        jobs[0]
        | {name: total(name) for name in ("events_recorded", "events_reported", "million_events_per_s")}
        | {name: total(name) for name in ("shipper_cores", "generator_cores")}
        | {name: worst(name) for name in ("onset_to_lasting_answer_s", "close_to_report_s")}
        | {
            "load_worst_lag_s": max(job["load_worst_lag_s"] for job in jobs),
            "complete_reports": f"{complete} of {reports}",
            "verdicts": {result: sum(job["verdicts"][result] for job in jobs) for result in jobs[0]["verdicts"]},
            "failures": [f"job {number}: {failure}" for number, job in enumerate(jobs) for failure in job["failures"]],
        }
    )
