"""The faults that a run injects, one after another, and what each window's report must say."""

from __future__ import annotations

import itertools
import random
from dataclasses import dataclass

from local_cluster import Json

FAULTS = {
    "straggler": ("worker={0},factor=3", "slow_worker"),
    "skew": ("worker={0},factor=4", "skew"),
    "link": ("from={0},to={1},delay={2}ms", "slow_link"),
    "network": ("worker={0},delay=15ms", "slow_network"),
    "pause": ("worker={0},for=150ms,every=500ms", "slow_worker"),
}
CULPRIT_FIELDS = ("kind", "worker", "from", "to")
LINGER_WINDOWS = 2  # how long an accusation may outlast its fault


@dataclass
class Fault:
    spec: str
    verdict: Json
    onset_s: float  # from the job's start
    end_s: float


def draw_faults(kinds: list[str], workers: int, duration_s: int, turn_s: int, link_ms: int, seed: int) -> list[Fault]:
    """Each turn is healthy for a third, and then has another culprit, from another point of a window."""
    chance = random.Random(seed)
    faults = []
    for begin, kind in zip(range(0, duration_s - turn_s + 1, turn_s), itertools.cycle(kinds)):
        fields, verdict = FAULTS[kind]
        first = chance.randrange(workers // 2 * 2)
        second = first ^ 1  # the real job links only neighbours
        onset, end = round(begin + turn_s // 3 + chance.random(), 3), begin + turn_s
        culprit = {"from": first, "to": second} if kind == "link" else {"worker": first}
        spec = f"{kind}:{fields.format(first, second, link_ms)},at={onset}s,until={end}s"
        faults.append(Fault(spec, {"kind": verdict} | culprit, onset, end))
    return faults


@dataclass
class Truth:
    faults: list[Fault]
    start: float  # in Unix seconds
    duration_s: int
    silent: list[int]  # workers
    step_s: int = 0  # a fault goes on to the end of the step that it is in

    @property
    def windows(self) -> range:
        """Those that close before the job ends."""
        return range(int(self.start), int(self.start + self.duration_s))

    def windows_of(self, fault: Fault) -> range:
        return range(int(self.start + fault.onset_s), int(self.start + fault.end_s))

    def is_whole(self, report: Json) -> bool:
        """Whether it lacks the silent workers and nothing else."""
        lacking = [entry["worker"] for entry in report["missing"]]
        return lacking == self.silent and report["complete"] == (not self.silent)

    def judge(self, report: Json) -> str:
        named = {field: report["verdict"][field] for field in CULPRIT_FIELDS if field in report["verdict"]}
        nobody = named["kind"] in ("none", "unknown")
        for fault in self.faults:
            windows = self.windows_of(fault)
            if report["window"] in windows:
                return "right" if named == fault.verdict else "unsure" if nobody else "wrong"
            if 0 <= report["window"] - windows.stop < LINGER_WINDOWS + self.step_s and named == fault.verdict:
                return "lingering"
        return "right" if named["kind"] == "none" else "unsure" if nobody else "wrong"
