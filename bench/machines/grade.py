#!/usr/bin/env python3
"""Grades a run against its plan and the job's own logs, and says where the time went.

It exits with 1 if a promise was broken, a healthy machine's restart was advised, or too few faults did harm.
"""

import argparse
import itertools
import json
import math
import sys
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from phases import phases
from plan import Fault, Plan
from records import Json, Records, spread
from witness import HARMED, Witness

VERDICTS = {
    "straggler": {"slow_worker"},
    "skew": {"skew"},
    "link": {"slow_link"},
    "network": {"slow_network"},
    "loss": {"slow_network", "slow_link"},
    "rival": {"slow_worker"},
    "pause": {"slow_worker"},
    "frozen": {"silent_worker", "slow_worker"},
}
ACCUSATIONS = {"slow_worker", "skew", "slow_link", "slow_network", "silent_worker"}
SUSPECT_WITHIN_S, VERDICT_WITHIN_S, REPORT_WITHIN_S = 3, 10, 10
EVIDENCE_S = 4  # how far back a machine's illness may explain an accusation
LINGERS_S = 5  # after a fault, the job works off its backlog
HARMFUL_SHARE = 0.9  # of the faults


@dataclass
class Answer:
    at_s: float  # when the reader had it, from the job's start
    second: float  # when its window began
    body: Json


def machines_of(place: Json) -> list[int]:
    """A link's sender comes first. Each machine runs one worker, and has its number."""
    if workers := [place[field] for field in ("worker", "from", "to") if field in place]:
        return workers
    names = [place[field] for field in ("host", "from_host", "to_host") if field in place]
    names = names or [place[field] for field in ("process",) if field in place]
    return [int(name.rpartition("-")[2]) for name in names]


def is_at(fault: Fault, place: Json) -> bool:
    named = machines_of(place)
    if fault.kind == "link":
        return named == [fault.worker, fault.to]
    return fault.worker in named if fault.kind == "loss" else named == [fault.worker]


def names(fault: Fault, answer: Answer) -> bool:
    return is_at(fault, answer.body["verdict"]) and answer.body["verdict"]["kind"] in VERDICTS[fault.kind]


def confirms(fault: Fault, answer: Answer) -> bool:
    return names(fault, answer) and bool(answer.body["verdict"].get("confirmed"))


def suspects(fault: Fault, answer: Answer) -> bool:
    return any(is_at(fault, first) for first in answer.body.get("suspects", [])[:1])


class Run:
    def __init__(self, records: Records) -> None:
        self.records, self.plan = records, records.plan
        self.witness = Witness(records.progress("outputs"), self.plan.healthy_s)
        self.reports = self._answers("report")
        self.during = [each for each in self.reports if 0 <= each.second <= self.plan.duration_s - 1]
        self.shown: list[Answer] = []  # as a user sees them, to whom an older second is no news
        for answer in sorted(self.reports + self._answers("early"), key=lambda each: each.at_s):
            if not self.shown or answer.second >= self.shown[-1].second:
                self.shown.append(answer)

    def _answers(self, field: str) -> list[Answer]:
        start = self.records.start
        lines = self.records.of_reader(field)
        return [Answer(line["at"] - start, line[field]["window"] - start, line[field]) for line in lines]

    def grade_fault(self, fault: Fault) -> Json:
        during = [each for each in self.shown if fault.onset_s - 1 < each.second and each.at_s <= fault.end_s]

        def for_good_s(is_right: Callable[[Fault, Answer], bool]) -> float | None:
            last = list(itertools.takewhile(lambda each: is_right(fault, each), reversed(during)))
            return round(last[-1].at_s - fault.onset_s, 2) if last else None

        def label(verdict: Json) -> str:
            return f"{verdict['kind']}{machines_of(verdict)}"

        return {
            "fault": f"{fault.kind} {fault.worker}",
            "window": int(self.records.start + fault.onset_s),
            "peer": next((loss.how for loss in self.plan.peer_losses if loss.onset_s == fault.onset_s), None),
            "harm": round(min(self.witness.harm(fault.onset_s, fault.end_s), 999), 1),
            "suspect_s": for_good_s(suspects),
            "verdict_s": for_good_s(names),
            "confirmed_s": for_good_s(confirms),
            "instead": dict(Counter(label(each.body["verdict"]) for each in during if not names(fault, each))),
        }

    def struck(self, second: float, kinds: set[str] | None = None) -> set[int]:
        faults = [each for each in self.plan.faults if each.onset_s - 1 < second < each.end_s + LINGERS_S]
        return {each.worker for each in faults if kinds is None or each.kind in kinds}

    def other_accusations(self) -> list[Json]:
        """Each stretch of reports that accuses what no fault struck, and whether the job's own log bears it out."""

        def charge(report: Answer) -> tuple[str, list[int]] | None:
            kind, machines = report.body["verdict"]["kind"], machines_of(report.body["verdict"])
            return (kind, machines) if kind in ACCUSATIONS and not self.struck(report.second) & {*machines} else None

        found = []
        for what, group in itertools.groupby(self.during, charge):
            if what is None:
                continue
            stretch = list(group)
            begin_s, end_s = stretch[0].second, stretch[-1].second + 1
            illness = {worker: self.witness.illness(worker, begin_s - EVIDENCE_S, end_s) for worker in what[1]}
            found.append(
                {
                    "window": stretch[0].body["window"],
                    "windows": len(stretch),
                    "verdict": f"{what[0]}{what[1]}",
                    "confirmed": any(each.body["verdict"].get("confirmed") for each in stretch),
                    "restart": any(each.body["verdict"].get("restart_helps") for each in stretch),
                    "illness": {worker: signs for worker, signs in illness.items() if signs},
                }
            )
        return found

    def lacks_the_living(self, report: Answer) -> bool:
        return any(each["worker"] not in self.struck(report.second, {"frozen"}) for each in report.body["missing"])

    def figures(self) -> Json:
        healthy = [each for each in self.during if each.second + 1 <= self.plan.healthy_s]
        faults = [self.grade_fault(fault) for fault in self.plan.faults]
        harmful = [each for each in faults if each["harm"] >= HARMED]
        windows = [each.body["window"] for each in self.reports]
        counted = [line["summary"]["events"] for line in self.records.having("summary", self.records.workers)]

        def within(field: str, seconds: float) -> str:
            return f"{sum(each[field] is not None and each[field] <= seconds for each in harmful)} of {len(harmful)}"

        def times(field: str) -> Json:
            return spread(math.inf if each[field] is None else each[field] for each in harmful)

        return {
            "faults": faults,
            "harmful_faults": len(harmful),
            "first_suspect_in_3_s": within("suspect_s", SUSPECT_WITHIN_S),
            "verdict_in_3_s": within("verdict_s", SUSPECT_WITHIN_S),
            "verdict_in_10_s": within("verdict_s", VERDICT_WITHIN_S),
            **{field: times(field) for field in ("suspect_s", "verdict_s", "confirmed_s")},
            "other_accusations": self.other_accusations(),
            "healthy_verdicts": dict(Counter(each.body["verdict"]["kind"] for each in healthy)),
            "million_events_per_s": round(sum(each.body["events"] for each in healthy) / len(healthy) / 1e6, 1),
            "machines_that_counted": len(counted),
            "events": {name: sum(each[name] for each in counted) for name in ("recorded", "acknowledged", "dropped")},
            "events_reported": sum(each.body["events"] for each in self.reports),
            "in_order": windows == list(range(windows[0], windows[-1] + 1)),
            "lacking_the_living": sum(map(self.lacks_the_living, self.during)),
            "close_to_report_s": spread(each.at_s - each.second - 1 for each in self.during),
            "usual_latency_ms": round(1000 * self.witness.usual_latency_s),
        }


def failures_of(figures: Json) -> list[str]:
    events = figures["events"]  # one that was stored is reported, though its acknowledgement may not have arrived
    checks = {
        "reports were out of order": not figures["in_order"],
        "acknowledged events were not reported": figures["events_reported"] < events["acknowledged"],
        "events were counted twice": figures["events_reported"] > events["recorded"] - events["dropped"],
        "reports lacked workers that ran": figures["lacking_the_living"],
        "a report was late": figures["close_to_report_s"]["last"] > REPORT_WITHIN_S,
        "too few faults did harm": figures["harmful_faults"] < HARMFUL_SHARE * len(figures["faults"]),
        "a healthy machine's restart was advised": any(
            each["restart"] and not each["illness"] for each in figures["other_accusations"]
        ),
    }
    return [failure for failure, has_failed in checks.items() if has_failed]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", type=Path)
    parser.add_argument("records", type=Path, help="a directory with every machine's record, at any depth")
    options = parser.parse_args()
    records = Records(Plan.read(options.plan), options.records)
    figures = Run(records).figures()
    failures = failures_of(figures)
    for name, value in (figures | phases(records) | {"failures": failures}).items():
        rows = [json.dumps(row) for row in value] if isinstance(value, list) else []
        print(f"{name:28} {len(rows) if isinstance(value, list) else value}", *rows, sep="\n  ")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
