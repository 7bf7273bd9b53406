"""Prints the operators that each kind of task has in the last two of many rounds, as JSON."""

import dataclasses
import functools
import json
from importlib import import_module
from typing import Any
from unittest.mock import Mock

Task, key_split = import_module("dask._task_spec").Task, import_module("dask.utils").key_split
Threads = import_module("holdup.dask._threads").Threads


def score() -> None:
    ...


def load() -> None:
    ...


@dataclasses.dataclass
class Model:
    day: int

    def __call__(self) -> None:
        ...


def tasks(round: int) -> dict[str, list[tuple[str, Any]]]:
    return {
        "numbered": [(f"score_{round}_{i}", score) for i in range(3)],
        "numbered, with other code": [(f"score_{round}_load", load)],
        "bare numbers": [(f"{round}.{i}", score) for i in range(3)],
        "dated": [(f"rate_day{round}_3fa{round}", score)],
        "changing object": [(f"{Model(round)}-1f", Model(round))],
        "few stages": [(f"stage{i}-{round}", score) for i in range(3)],
        "many stages": [(f"step_{'y' * i}-{round}", score) for i in range(1, 21)],
        "for each tenant": [
            (f"{word}_{'x' * round}", code)
            for word, code in [("rate", score), ("bound", Model(0).__call__), ("part", functools.partial(load))]
        ],
    }


threads = Threads(Mock(number=1000, op=str), "worker")
ops = [
    {
        kind: sorted({threads._op_of(Mock(prefix=key_split(key), run_spec=Task(key, code))) for key, code in each})
        for kind, each in tasks(round).items()
    }
    for round in range(20)
]
print(json.dumps(ops[-2:]))
