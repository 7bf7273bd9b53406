"""Traces that a test writes from a timetable, so that `holdup analyze` always gives the same reports."""

import json
import random
import subprocess

from local_cluster import BINARY, Json

START_NS = 1_800_000_000 * 10**9


def instant(seconds: float) -> int:
    return START_NS + round(seconds * 1e9)


class Trace:
    """Each worker's events must be added in time order. Times are seconds from the start."""

    def __init__(self, workers: int, elastic: bool = False) -> None:
        self._random = random.Random(1)
        self._events: list[Json] = [{"ev": "job", "elastic": True}] if elastic else []
        for worker in range(workers):
            self._events.append(
                {"worker": worker, "ev": "name", "process": f"p{worker // 8}", "host": f"h{worker // 8}"}
            )

    def add(self, at: float, worker: int, ev: str, **fields: object) -> None:
        self._events.append({"t": instant(at), "worker": worker, "ev": ev, **fields})

    def run(self, at: float, worker: int, op: str, seconds: float, records: int, **fields: object) -> float:
        """Returns the time at which the run ends, which varies by 2%."""
        self.add(at, worker, "run", op=op, records=records, **fields)
        return at + seconds * self._random.uniform(0.98, 1.02)

    def hand_over(self, at: float, sender: int, receiver: int, taken: float) -> None:
        seq = len(self._events)
        self.add(at, sender, "send", to=receiver, ch=0, seq=seq)
        self.add(taken, receiver, "recv", ch=0, seq=seq, **{"from": sender})

    def cut_off(self, workers: range, at: float) -> None:
        self._events = [e for e in self._events if e.get("worker") not in workers or e.get("t", 0) < instant(at)]

    def reports(self) -> list[Json]:
        lines = "\n".join(map(json.dumps, self._events))
        command = [str(BINARY), "analyze", "-", "--json"]
        done = subprocess.run(command, input=lines, stdout=subprocess.PIPE, text=True, check=True, timeout=300)
        return [json.loads(line) for line in done.stdout.splitlines()]
