"""Grades a recording by fault, and sets the marks of many beside the goals."""

from __future__ import annotations

import itertools
import json
import math
import statistics
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

from dues import HEALTHY, SECOND_NS, disturbed
from local_cluster import Json
from losses import COSTLY, SETTLING_S, allowance_s, is_costly, span, windows_in
from marks import fits, reports_of, windows_of

NAMED_S, SUSPECTED_S, PAGE_S = 10, 3, 60
NEAR_STOP = 0.9  # beyond such a loss, the true gain is too large to be measured
ABSENT: Json = {"verdict": {"kind": "absent"}}


@dataclass(frozen=True)
class FaultMark:
    fault: Json
    named_s: float  # from the onset until the first right report that stayed right; infinite if there was none
    suspected_s: float
    confirmed: bool
    paged: bool
    all_clears: int
    gain: float | None
    said: Counter[str]

    @property
    def is_owed(self) -> bool:
        return is_costly(self.fault) and not disturbed(self.fault)

    @property
    def is_named(self) -> bool:
        return self.named_s <= allowance_s(NAMED_S, self.fault["step_s"])

    @property
    def is_suspected(self) -> bool:
        return self.suspected_s <= allowance_s(SUSPECTED_S, self.fault["step_s"])

    @property
    def true_gain(self) -> float | None:
        loss = self.fault["settled_loss"]
        return 1 / (1 - loss) if self.is_owed and COSTLY <= loss <= NEAR_STOP else None


@dataclass
class Marks:
    faults: list[FaultMark] = field(default_factory=list)
    healthy: Counter[str] = field(default_factory=Counter)  # seconds: all, confirmed, lead, and harm by the alert
    false_findings: Counter[str] = field(default_factory=Counter)
    wrong_restarts: list[int] = field(default_factory=list)  # windows
    false_pages: int = 0

    def add(self, other: Marks) -> None:
        self.faults += other.faults
        self.healthy += other.healthy
        self.false_findings += other.false_findings
        self.wrong_restarts += other.wrong_restarts
        self.false_pages += other.false_pages


def in_short(verdict: Json) -> str:
    place = next((verdict[key] for key in ("dependency", "host", "from_host", "process", "op") if key in verdict), "")
    words = [verdict["kind"], str(place).removesuffix(".holdup.test")[:32], verdict.get("cause", "unknown")]
    words += [flag for flag in ("standing", "confirmed", "restart_helps") if verdict.get(flag)]
    return " ".join(word for index, word in enumerate(words) if word and (index == 0 or word != "unknown"))


def first_suspect_is_right(report: Json, fault: Json) -> bool:
    """In a report from before there were suspects, the verdict stands for the first."""
    if "suspects" not in report:
        return fits(report["verdict"], fault["accept"])
    return any(fits(suspect, fault["places"]) for suspect in report["suspects"][:1])


class Grader:
    def __init__(self, truth: Json, reports: dict[int, Json]) -> None:
        self._truth, self._reports = truth, reports
        first = truth["from_ns"] // SECOND_NS
        self._delays = {w: delay for w, delay in enumerate(truth["live"]["delay_s"], first) if delay is not None}
        self._early = {int(window): answer for window, answer in truth["live"].get("early", {}).items()}
        clock = [(w, value) for w, value in enumerate(truth["live"]["harmed_seconds"], first) if value is not None]
        # What the alert's clock gained with each window, which is negative where a spell of harm ended.
        self._ticks = {w: value - before for (_, before), (w, value) in itertools.pairwise([(first, 0), *clock])}

    def marks(self) -> Marks:
        marks = Marks([self._fault_mark(fault) for fault in self._truth["faults"]])
        healthy = [w for interval in self._truth["intervals"] if interval["healthy"] for w in windows_of(interval)]
        for verdict in map(self._verdict, healthy):
            marks.healthy["all"] += 1
            if not fits(verdict, HEALTHY):
                marks.healthy["confirmed" if verdict.get("confirmed") else "lead"] += 1
                marks.false_findings[in_short(verdict)] += 1
        marks.healthy["harm"] = round(sum(max(0, self._ticks.get(window, 0)) for window in healthy))
        marks.false_pages = self._pages(healthy)
        marks.wrong_restarts = [window for window in self._reports if self._advises_wrong_restart(window)]
        return marks

    def _verdict(self, window: int) -> Json:
        return dict(self._reports.get(window, ABSENT)["verdict"])

    def _pages(self, windows: Iterable[int]) -> int:
        """The spells of harm in which these windows alone would have paged, so that no earlier fault helps."""
        spells, chosen = [0.0], set(windows)
        for window, tick in self._ticks.items():
            if tick < 0:
                spells.append(0)
            elif window in chosen:
                spells[-1] += tick
        return sum(seconds >= PAGE_S for seconds in spells)

    def _named_s(self, fault: Json) -> float:
        start, end = span(fault)
        backwards = reversed(range(math.floor(start), math.floor(end)))
        right = list(itertools.takewhile(lambda window: fits(self._verdict(window), fault["accept"]), backwards))
        return float(right[-1] + 1 + self._delays.get(right[-1], math.inf) - start) if right else math.inf

    def _suspected_s(self, fault: Json) -> float:
        """An early answer may be the first that is right, but the reports from its window on must be right too."""
        start, end = span(fault)

        def is_right(window: int) -> bool:
            answers = [self._reports.get(window, ABSENT), *([self._early[window]] if window in self._early else [])]
            return all(first_suspect_is_right(answer, fault) for answer in answers)

        def arrival(window: int) -> float:
            delays = (self._delays.get(window, math.inf), self._early.get(window, {}).get("delay_s", math.inf))
            return float(window + 1 + min(delays))

        right = itertools.takewhile(is_right, reversed(range(math.floor(start), math.floor(end))))
        return min(map(arrival, right), default=math.inf) - start

    def _fault_mark(self, fault: Json) -> FaultMark:
        start, end = span(fault)
        during = windows_in(start, end)
        right = [self._verdict(w) for w in during[len(during) // 2 :] if fits(self._verdict(w), fault["accept"])]
        gains = [verdict["gain"] for verdict in right if "gain" in verdict]
        return FaultMark(
            fault,
            named_s=self._named_s(fault),
            suspected_s=self._suspected_s(fault),
            confirmed=any(verdict.get("confirmed") for verdict in right),
            paged=self._pages(during) > 0,
            all_clears=sum(self._verdict(w)["kind"] == "none" for w in windows_in(fault["owed_from"], end)),
            gain=statistics.median(gains) if 2 * len(gains) > len(right) else None,
            said=Counter(in_short(self._verdict(window)) for window in during),
        )

    def _advises_wrong_restart(self, window: int) -> bool:
        """A machine is healthy unless it has a fault, or had one until so lately that no report could know better."""
        sick: list[Json] = []
        for fault in self._truth["faults"]:
            start, end = span(fault)
            if start - 1 < window < end + allowance_s(SETTLING_S, fault["step_s"]):
                if disturbed(fault):
                    return False
                sick += fault["machine"]
        verdict = self._verdict(window)
        return any(one.get("restart_helps") and not fits(one, sick) for one in (verdict, verdict.get("second", {})))


def read_truth(folder: Path) -> Json:
    return dict(json.loads((folder / "truth.json").read_text()))


def grade(folder: Path) -> Marks:
    return Grader(read_truth(folder), reports_of(folder)).marks()


def most_said(said: Counter[str]) -> str:
    return "; ".join(f"{count} {text}" for text, count in said.most_common(3))


def fault_line(mark: FaultMark) -> str:
    fault = mark.fault
    head = f"  {fault['name'] + '*' * fault['lasting']:21}{fault.get('victim', '').partition('.')[0]:9}"
    head += f"loss {fault['loss']:4.0%}  "
    if not mark.is_owed:
        reason = "disturbed" if disturbed(fault) else "mild" if fault["accept"] else "harmless"
        return f"{head}{reason}, so not graded  [{most_said(mark.said)}]"
    named, suspected = (f"{s:4.1f} s" if s < math.inf else " never" for s in (mark.named_s, mark.suspected_s))
    words = [f"named {named} {'ok  ' if mark.is_named else 'MISS'}"]
    words += [f"suspected {suspected} {'ok  ' if mark.is_suspected else 'MISS'}"]
    if mark.true_gain:
        words.append(f"gain {f'{mark.gain:.2f}' if mark.gain else 'none'} for {mark.true_gain:.2f}")
    if fault["lasting"]:
        words += ["confirmed" if mark.confirmed else "UNCONFIRMED", "paged" if mark.paged else "NO PAGE"]
    if mark.all_clears:
        words.append(f"ALL-CLEARS {mark.all_clears}")
    return head + "  ".join(words) + ("" if mark.is_named else f"  [{most_said(mark.said)}]")


def lines(marks: Marks) -> list[str]:
    healthy = "  healthy for {all} s: {confirmed} confirmed, {lead} leads or unknown, {harm} counted as harm"
    said = f"  [{most_said(marks.false_findings)}]" if marks.false_findings else ""
    found = [*map(fault_line, marks.faults), healthy.format_map(marks.healthy) + said]
    if marks.wrong_restarts:
        found.append(f"  WRONG RESTARTS in {len(marks.wrong_restarts)} windows, from {marks.wrong_restarts[0]}")
    return found + ["  PAGED while healthy"] * marks.false_pages


@dataclass(frozen=True)
class Row:
    what: str
    result: str
    goal: str
    is_met: bool


def at_least(what: str, marks: list[bool], goal: float) -> Row:
    return Row(what, f"{sum(marks)} of {len(marks)}", f"{goal:.0%}", sum(marks) >= goal * len(marks))


def under(what: str, share: float | None, goal: float) -> Row:
    return Row(what, "-" if share is None else f"{share:.1%}", f"under {goal:.1%}", share is None or share < goal)


def never(what: str, count: int) -> Row:
    return Row(what, str(count), "none", count == 0)


def table(marks: Marks) -> list[Row]:
    owed = [mark for mark in marks.faults if mark.is_owed]
    lasting = [mark for mark in owed if mark.fault["lasting"]]
    errors = sorted(abs(mark.gain / mark.true_gain - 1) for mark in owed if mark.gain and mark.true_gain)
    seconds = marks.healthy["all"]
    confirmed, leads = (marks.healthy[kind] / seconds if seconds else None for kind in ("confirmed", "lead"))
    return [
        at_least(f"named rightly and for good in {NAMED_S} s", [mark.is_named for mark in owed], 0.97),
        at_least(f"the first suspect is right for good in {SUSPECTED_S} s", [m.is_suspected for m in owed], 0.95),
        at_least("lasting faults that are confirmed and page", [m.confirmed and m.paged for m in lasting], 0.95),
        never("seconds of advice to restart a healthy machine", len(marks.wrong_restarts)),
        never("pages for a healthy job", marks.false_pages),
        never("seconds of all-clear for a harmed job", sum(mark.all_clears for mark in owed)),
        under(f"of {seconds} healthy seconds, with a confirmed finding", confirmed, 0.005),
        under(f"of {seconds} healthy seconds, with a lead or unknown", leads, 0.05),
        at_least("a gain is given", [mark.gain is not None for mark in owed if mark.true_gain], 0.8),
        under("the gain's error at the median", statistics.median(errors) if errors else None, 0.05),
        under(
            "the gain's error at the 90th percentile",
            errors[math.ceil(0.9 * len(errors)) - 1] if errors else None,
            0.15,
        ),
    ]


def timeline(folder: Path) -> list[str]:
    """A line for each window: what was going on, the job's own counts, and what holdup said."""
    truth, reports, found = read_truth(folder), reports_of(folder), []
    state = {w: "healthy" for interval in truth["intervals"] if interval["healthy"] for w in windows_of(interval)}
    for fault in truth["faults"]:
        state |= dict.fromkeys(windows_in(*span(fault)), f"{fault['name']} {fault.get('victim', '').partition('.')[0]}")
    for index, throughput in enumerate(truth["throughput"]):
        window = truth["from_ns"] // SECOND_NS + index
        report = reports.get(window, ABSENT)
        own = f"{throughput:9.1f}/s" + (f" {truth['backlog'][index]:8} behind" if "backlog" in truth else "")
        health = f"{report.get('health', {}).get('state', ''):8}x{report.get('health', {}).get('throughput', '-'):<7}"
        first = "".join(f"  [{suspect['text']}]" for suspect in report.get("suspects", [])[:1])
        found.append(f"{window} {state.get(window, '-'):24}{own}  {health}{in_short(report['verdict'])}{first}")
    return found
