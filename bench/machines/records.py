"""What the machines of a run have left, wherever under one directory."""

import gzip
import json
import math
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from plan import Plan

Json = dict[str, Any]


def spread(values: Iterable[float], digits: int = 3) -> Json:
    ordered = sorted(values)
    ranks = {"half": 0.5, "90%": 0.9, "99%": 0.99, "last": 1.0} if ordered else {}
    return {name: round(ordered[math.ceil(share * len(ordered)) - 1], digits) for name, share in ranks.items()}


class Records:
    def __init__(self, plan: Plan, directory: Path) -> None:
        self.plan = plan
        self.lines: dict[int, list[Json]] = {}
        for path in directory.rglob("machine-*.jsonl.gz"):
            with gzip.open(path, "rt") as lines:
                self.lines[int(path.name.split(".")[0].removeprefix("machine-"))] = list(map(json.loads, lines))
        self.peer_logs = [path.read_text() for path in directory.rglob("peer-*.log")]
        self.peers, self.workers = range(plan.peers), range(plan.peers + 1, len(plan.hosts))
        self.start: float = self.having("start", self.workers)[0]["start"]

    def having(self, field: str, machines: Iterable[int]) -> list[Json]:
        return [line for machine in machines for line in self.lines.get(machine, []) if field in line]

    def of_reader(self, field: str) -> list[Json]:
        return self.having(field, [self.plan.peers])

    def progress(self, field: str) -> list[Json]:
        """The lines of the job's own logs that have this field."""
        return [line["progress"] for line in self.having("progress", self.workers) if field in line["progress"]]
