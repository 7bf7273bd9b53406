"""What each window is owed. The job's own throughput and latency decide that, and never holdup's reports."""

from __future__ import annotations

import itertools
import statistics
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from faults import Fault
from local_cluster import Json

SECOND_NS = 10**9
GRACE_WINDOWS = 3  # of harm, before an answer is owed; and of health, before quiet is
HARMED_THROUGHPUT, HARMED_LATENCY = 0.7, 3.0  # as ratios to the usual
FINE_THROUGHPUT, FINE_LATENCY = 0.85, 1.5
# The fields of a verdict that name a worker, a process and a host.
NAMES = {"worker": ["worker", "from", "to"], "process": ["process"], "host": ["host", "from_host", "to_host"]}
HEALTHY: list[Json] = [{"kind": "none"}, {"kind": "slow_operator", "standing": True}]  # flat out, a stage is the limit
MOST_STEAL = 0.15  # of a machine's time, before the fault or during it


def disturbed(known: Json) -> bool:
    """Whether the hypervisor added a fault of its own, so that the right answer is not known."""
    return bool(known.get("steal", 0) > MOST_STEAL)


@dataclass(frozen=True)
class Health:
    throughput: float
    latency: float

    @property
    def harmed(self) -> bool:
        return self.throughput < HARMED_THROUGHPUT or self.latency > HARMED_LATENCY

    def fine(self, input_fell: bool = False) -> bool:
        return self.throughput > (0 if input_fell else FINE_THROUGHPUT) and self.latency < FINE_LATENCY


class Progress:
    """The lines "progress TIME RECORDS LATENCY" of a job's logs, by window."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._read: dict[Path, int] = defaultdict(int)
        self._outputs: dict[int, list[tuple[int, int]]] = defaultdict(list)

    def refresh(self) -> None:
        for path in self._directory.glob("*.log"):
            with path.open("rb") as log:
                log.seek(self._read[path])
                text = log.read()
            text = text[: text.rfind(b"\n") + 1]
            self._read[path] += len(text)
            for line in text.splitlines():
                if line.startswith(b"progress "):
                    time_ns, records, latency_ns = map(int, line.split()[1:])
                    self._outputs[time_ns // SECOND_NS].append((records, latency_ns))

    def measure(self, windows: range) -> tuple[float, float]:
        """Records a second, and the mean latency of an output in ns."""
        outputs = [output for window in windows for output in self._outputs[window]]
        latency = statistics.fmean(latency for _, latency in outputs) if outputs else float(len(windows) * SECOND_NS)
        return sum(records for records, _ in outputs) / len(windows), latency

    def health(self, windows: range, usual: range) -> Health:
        (throughput, latency), (usual_throughput, usual_latency) = self.measure(windows), self.measure(usual)
        assert usual_throughput > 0, f"the job in {self._directory} made no progress"
        return Health(throughput / usual_throughput, latency / usual_latency)


def patterns(fault: Fault, victims: list[Json]) -> list[Json]:
    """The verdicts that name the right culprit. `victims` are the reports' rows for the workers of its machine."""
    kinds: list[Json] = [{"kind": list(fault.kinds)}]
    if fault.also:
        kinds.append({"kind": fault.also[0], "cause": fault.also[1]})
    if fault.everywhere:
        return [kind | dict.fromkeys(NAMES) for kind in kinds]
    culprits = [{field: sorted({row[key] for row in victims})} for key, fields in NAMES.items() for field in fields]
    return [kind | culprit for kind in kinds for culprit in culprits]


def intervals(windows: Iterable[int], fields: Json) -> list[Json]:
    runs = [[window for _, window in run] for _, run in itertools.groupby(enumerate(windows), lambda p: p[1] - p[0])]
    return [{"from_ns": run[0] * SECOND_NS, "to_ns": (run[-1] + 1) * SECOND_NS, **fields} for run in runs]


def work_out(fault: Fault, victims: list[Json], progress: Progress, before: range, during: range) -> Json:
    """`intervals` has the windows that are owed an answer. In the fault's others, `none` is right too."""

    def lately(window: int) -> Health:
        return progress.health(range(window - GRACE_WINDOWS + 1, window + 1), before)

    calm = [window for window in before[GRACE_WINDOWS:] if lately(window).fine()]
    if not fault.kinds:
        calm += [window for window in during if lately(window).fine(input_fell=fault.needs == "headroom")]
    first_harmed = next((w for w in during if progress.health(range(w, w + 1), before).harmed), during.stop)
    owed = [w for w in range(first_harmed + GRACE_WINDOWS, during.stop) if fault.kinds and lately(w).harmed]
    answer = {"accept": patterns(fault, victims), "causes": list(fault.causes), "restart_helps": fault.restart_helps}
    harm = progress.health(during, before)
    return {
        "fault": {"from_ns": during.start * SECOND_NS, "to_ns": during.stop * SECOND_NS, **answer},
        "harm": {"throughput": round(harm.throughput, 2), "latency": round(harm.latency, 2)},
        "intervals": intervals(calm, {"healthy": True, "accept": HEALTHY})
        + intervals(owed, {"healthy": False, **answer}),
    }
