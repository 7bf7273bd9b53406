"""Works out, from a job's own counters, what each fault cost and which windows are owed which answer."""

from __future__ import annotations

import math
import statistics
from collections.abc import Mapping
from dataclasses import dataclass

from counters import Counters
from dues import HEALTHY, MOST_STEAL, SECOND_NS, disturbed, intervals
from local_cluster import Json

COSTLY = 0.2  # of the throughput: a fault that costs as much is owed an answer
SETTLING_S = 3
STEADY_SPAN_S = 15
MOST_LAG_S = 2  # of input that waits, in a job that keeps up


def allowance_s(seconds: float, step_s: float) -> float:
    """So many seconds, or two steps and 2 s if that is longer."""
    return max(seconds, 2 * step_s + 2)


def span(fault: Json) -> tuple[float, float]:
    return fault["from_ns"] / SECOND_NS, fault["to_ns"] / SECOND_NS


def windows_in(start: float, end: float) -> range:
    return range(math.ceil(start), math.floor(end))


def is_costly(fault: Json) -> bool:
    return bool(fault["accept"]) and (fault["loss"] >= COSTLY or fault.get("failed_checkpoints", 0) > 0)


@dataclass(frozen=True)
class Yardstick:
    """What the job would do with no fault: all that it is offered or, flat out, what it did in a calm time."""

    counters: Counters
    calm: tuple[float, float]

    @property
    def step_s(self) -> float:
        return self.counters.step_s(*self.calm)

    def loss(self, start: float, end: float) -> float:
        due = self.counters.demand(start, end) if self.counters.is_paced else self.counters.throughput(*self.calm)
        if due <= 0:
            raise RuntimeError("the job has counted no work")
        return 1 - self.counters.throughput(start, end) / due

    def keeps_up(self, at: float) -> bool:
        return self.counters.backlog(at) <= allowance_s(MOST_LAG_S, self.step_s) * self.counters.demand(at - 5, at)

    def has_recovered(self, at: float) -> bool:
        if self.counters.is_paced:
            return self.keeps_up(at)
        return self.loss(at - max(SETTLING_S, self.step_s), at) < COSTLY


def harm_of(fault: Json, counters: Counters, steal: Mapping[int, float]) -> Json:
    """`owed_from` is the first window that is owed the answer: the job has had time to show the loss, and shows it."""
    start, end = span(fault)
    yardstick = Yardstick(counters, (fault["calm_from_ns"] / SECOND_NS, start))
    step_s = fault.get("step_s", yardstick.step_s)
    late = windows_in(start + allowance_s(SETTLING_S, step_s), end)
    shown = (w for w in late if "failed_checkpoints" in fault or yardstick.loss(w + 1 - SETTLING_S, w + 1) >= COSTLY)
    return {
        "step_s": round(step_s, 2),
        "loss": round(yardstick.loss(start + SETTLING_S, end), 3),
        "settled_loss": round(yardstick.loss((start + end) / 2, end), 3),  # once the buffers have filled or drained
        "owed_from": next(shown, late.stop),
        "steal": round(statistics.fmean(steal.get(w, 0) for w in windows_in(start, end)), 3),
    }


def healthy_windows(truth: Json, counters: Counters, steal: Mapping[int, float]) -> list[int]:
    """Those after the warm-up with no fault, no recovery, no core stolen and no loss of unknown cause."""
    steady = windows_in(truth["warm_ns"] / SECOND_NS, truth["to_ns"] / SECOND_NS)
    stretches = [[steady.start, steady.stop]]
    for fault in truth["faults"]:
        if fault["accept"]:
            stretches[-1][1] = math.floor(span(fault)[0])
            recovered = fault.get("recovered_ns", truth["to_ns"]) / SECOND_NS
            stretches.append([math.ceil(recovered + allowance_s(SETTLING_S, fault["step_s"])), steady.stop])

    def is_fine(window: int, start: int, end: int) -> bool:
        if counters.is_paced:
            return Yardstick(counters, (start, end)).keeps_up(window + 1)
        around = max(start, window - STEADY_SPAN_S / 2), min(end, window + STEADY_SPAN_S / 2)
        return Yardstick(counters, (steady.start, stretches[0][1])).loss(*around) < COSTLY

    return [
        window
        for start, end in stretches
        for window in range(start, end)
        if steal.get(window, 0) <= MOST_STEAL and is_fine(window, start, end)
    ]


def completed(plan: Json, counters: Counters, steal: Mapping[int, float]) -> Json:
    """`plan` with each fault's harm, the `intervals` that are owed an answer, and the job's counts for each second."""
    truth: Json = plan | {"faults": [fault | harm_of(fault, counters, steal) for fault in plan["faults"]]}
    everything = windows_in(truth["from_ns"] / SECOND_NS, truth["to_ns"] / SECOND_NS)
    warm_up = [w for w in everything if w * SECOND_NS < truth["warm_ns"] and steal.get(w, 0) <= MOST_STEAL]
    owed = intervals(warm_up, {"healthy": True, "warm_up": True, "accept": HEALTHY})
    owed += intervals(healthy_windows(truth, counters, steal), {"healthy": True, "accept": HEALTHY})
    for fault in truth["faults"]:
        if is_costly(fault) and not disturbed(fault):
            fields = {"healthy": False, "fault": fault["name"], "accept": fault["accept"]}
            owed += intervals(windows_in(fault["owed_from"], span(fault)[1]), fields)
    counts = {"throughput": [round(counters.throughput(w, w + 1), 2) for w in everything]}
    if counters.is_paced:
        counts["backlog"] = [round(counters.backlog(w + 1)) for w in everything]
    return truth | {"intervals": sorted(owed, key=lambda interval: int(interval["from_ns"]))} | counts
