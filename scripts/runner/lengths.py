"""How long each test usually takes and how many cores it keeps busy. They only decide what runs when."""

import functools
from collections import defaultdict
from pathlib import Path
from statistics import mean
from typing import NamedTuple

from results import read_table, write_table

FILE = Path(__file__).with_name("lengths.tsv")


class Length(NamedTuple):
    seconds: float
    cores: float


UNKNOWN = Length(10, 0.6)
measured: dict[str, list[Length]] = defaultdict(list)


@functools.cache
def known() -> dict[str, Length]:
    return {row["test"]: Length(float(row["seconds"]), float(row["cores"])) for row in read_table(FILE)}


def key_of(test: str) -> str:
    """The cases of one Python function share an entry."""
    return test.partition("[")[0]


def length_of(test: str) -> Length:
    return known().get(key_of(test), UNKNOWN)


def note(test: str, length: Length) -> None:
    measured[key_of(test)].append(length)


def save(drops_others: bool) -> None:
    lengths = {test: Length(*(mean(column) for column in zip(*each))) for test, each in measured.items()}
    lengths = lengths if drops_others else known() | lengths
    rows = ((test, round(each.seconds), round(each.cores, 1)) for test, each in sorted(lengths.items()))
    write_table(FILE, ["test", *Length._fields], rows)
