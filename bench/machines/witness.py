"""What the real job says of itself, in the files of `holdup synth --log`. Times are in seconds from its start."""

import math
from collections import defaultdict
from collections.abc import Iterable
from statistics import median

from records import Json

HARMED = 1.2  # times the usual latency
BEFORE_S = 7  # within the rest between two faults, once the job has recovered
# A machine is ill in a second when one of these is both so large, and so many times the median machine's.
ILL_MS, ILL_RATIO = 50, 2.5
SYMPTOMS = ("steal_ms", "held_off_ms", "flight_ms", "sent_flight_ms")


class Witness:
    def __init__(self, entries: Iterable[Json], healthy_s: float) -> None:
        """The job had no fault before `healthy_s`."""
        latencies: dict[float, list[float]] = defaultdict(list)
        self._seconds: dict[int, dict[int, dict[str, float]]] = defaultdict(lambda: defaultdict(dict))
        last: dict[int, Json] = {}
        for entry in entries:
            for due_ms, latency_ms in entry["outputs"]:
                latencies[due_ms / 1000].append(latency_ms / 1000)
            before = last.get(entry["worker"], entry)
            last[entry["worker"]] = entry
            second = self._seconds[entry["at_ms"] // 1000 - 1]
            second[entry["worker"]] |= {name: entry[name] for name in ("held_off_ms", "flight_ms")}
            second[entry["worker"]] |= {name: entry[name] - before[name] for name in ("steal_ms", "idle_ms")}
            sender = second[entry["from"]]
            sender["sent_flight_ms"] = max(sender.get("sent_flight_ms", 0), entry["flight_ms"])
        self.latencies = {due: median(seen) for due, seen in sorted(latencies.items())}  # of the median worker
        self.usual_latency_s = median(latency for due, latency in self.latencies.items() if due < healthy_s)

    def harm(self, begin_s: float, end_s: float) -> float:
        """The latency of the outputs that were under way, as a multiple of that in the seconds before."""
        before = [took for due, took in self.latencies.items() if begin_s - BEFORE_S < due + took < begin_s - 1]
        under_way = [latency for due, latency in self.latencies.items() if begin_s < due + latency and due < end_s]
        return median(under_way) / median(before or [self.usual_latency_s]) if under_way else math.inf

    def illness(self, worker: int, begin_s: float, end_s: float) -> Json:
        """The symptoms in which the worker's machine stood out, at their worst."""
        found: Json = {}
        for second in range(math.floor(begin_s), math.ceil(end_s)):
            machines = self._seconds[second]
            for name in SYMPTOMS:
                value = machines.get(worker, {}).get(name, 0)
                if value >= ILL_MS and value >= ILL_RATIO * median(m[name] for m in machines.values() if name in m):
                    found[name] = max(found.get(name, 0), value)
        return found

    def machine_means(self, name: str, end_s: float) -> list[float]:
        """For each worker's machine, in milliseconds a second."""
        values = defaultdict(list)
        for second in range(1, int(end_s)):
            for worker, machine in self._seconds[second].items():
                if name in machine:
                    values[worker].append(machine[name])
        return [sum(own) / len(own) for own in values.values()]
