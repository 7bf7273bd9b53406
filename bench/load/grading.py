"""The fault that a run injects, and what its reports must say."""

from __future__ import annotations

import math
import random
from collections import Counter
from dataclasses import dataclass
from typing import ClassVar

from local_cluster import Json

PROMISED_DELAY_S = 10
CULPRIT_FIELDS = ("kind", "worker", "from", "to")


@dataclass
class Seen:
    at: float  # when the report reached the benchmark, in Unix seconds
    report: Json


@dataclass
class Truth:
    FAULTS: ClassVar[dict[str, tuple[str, str]]] = {
        "straggler": ("worker={0},factor=3", "slow_worker"),
        "skew": ("worker={0},factor=4", "skew"),
        "link": ("from={0},to={1},delay=40ms", "slow_link"),
        "network": ("worker={0},delay=15ms", "slow_network"),
        "pause": ("worker={0},for=150ms,every=500ms", "slow_worker"),
    }

    spec: str
    verdict: Json  # from the onset on
    start: int
    onset: float
    end: int

    @staticmethod
    def draw(fault: str, workers: int, start: int, duration_s: int) -> Truth:
        """Every run has another culprit, and its onset at another point of a window."""
        if fault == "none":
            return Truth("", {"kind": "none"}, start, math.inf, start + duration_s)
        fields, kind = Truth.FAULTS[fault]
        first, second = random.sample(range(workers), 2)
        at_s = round(duration_s // 3 + random.random(), 3)
        culprit = {"from": first, "to": second} if fault == "link" else {"worker": first}
        spec = f"{fault}:{fields.format(first, second)},at={at_s}s"
        return Truth(spec, {"kind": kind} | culprit, start, start + at_s, start + duration_s)

    @property
    def arguments(self) -> list[str]:
        return ["--fault", self.spec] if self.spec else []

    def judge(self, report: Json) -> str:
        named = {field: report["verdict"][field] for field in CULPRIT_FIELDS if field in report["verdict"]}
        expected = self.verdict if report["window"] + 1 > self.onset else {"kind": "none"}
        return "right" if named == expected else "unsure" if named["kind"] in ("none", "unknown") else "wrong"


def quantile(values: list[float], share: float) -> float | None:
    return round(sorted(values)[math.ceil(share * len(values)) - 1], 3) if values else None


def lasting_answer_s(whole: list[Seen], truth: Truth) -> float | None:
    """From the onset to the first right report after which all are right."""
    lasting = None
    for one in reversed(whole):
        if one.report["window"] + 1 <= truth.onset or truth.judge(one.report) != "right":
            break
        lasting = round(one.at - truth.onset, 2)
    return lasting


def grade(seen: list[Seen], truth: Truth, summary: Json) -> Json:
    """`summary` is what holdup synth printed. The window in which the job ends is checked only for its events."""
    whole = [one for one in seen if one.report["window"] < truth.end]
    delays = [one.at - one.report["end_ms"] / 1000 for one in whole]
    verdicts = Counter(truth.judge(one.report) for one in whole)
    wrong = [one.report for one in whole if truth.judge(one.report) == "wrong"]
    incomplete = sum(not one.report["complete"] for one in seen)
    reported = sum(one.report["events"] for one in seen)
    answer_s = lasting_answer_s(whole, truth)

    failures = []
    if not summary["kept_pace"]:
        failures.append("the load did not keep its pace")
    if [one.report["window"] for one in whole] != list(range(truth.start, truth.end)):
        failures.append("reports are absent or out of order")
    if incomplete:
        failures.append(f"{incomplete} reports are incomplete")
    if reported != summary["events"]["recorded"]:
        failures.append(f"reports hold {reported} events, and the library counted {summary['events']}")
    if max(delays, default=0) > PROMISED_DELAY_S:
        failures.append(f"a report took more than {PROMISED_DELAY_S} s")
    if wrong:
        failures.append(f"wrong in second {wrong[0]['window'] - truth.start}: {wrong[0]['verdict']['text']}")
    if truth.spec and answer_s is None:
        failures.append("no lasting right answer")
    return {
        "million_events_per_s": round(sum(one.report["events"] for one in whole) / (truth.end - truth.start) / 1e6, 2),
        "load_worst_lag_s": round(summary["worst_lag_ms"] / 1000, 3),
        "complete_reports": f"{len(seen) - incomplete} of {len(seen)}",
        "verdicts": {result: verdicts[result] for result in ("right", "unsure", "wrong")},
        "onset_to_lasting_answer_s": answer_s,
        "close_to_report_p50_s": quantile(delays, 0.5),
        "close_to_report_p99_s": quantile(delays, 0.99),
        "failures": failures,
    }
