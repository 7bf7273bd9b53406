"""A PySpark job on RDDs, which groups page visits by user and scores them, again and again.

Usage: visits.py FAULTS_FILE, which holds hot-key, slow-input, slow-driver or stop, as for Orders.java.
"""

import sys
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from pyspark import SparkContext

FAULTS = Path(sys.argv[1])
VISITS, USERS, PARTITIONS = 24_000, 5_003, 9


def has(fault: str) -> bool:
    return fault in FAULTS.read_text().split()


def read(numbers: Iterable[int]) -> Iterator[tuple[int, int]]:
    hot, slow = has("hot-key"), has("slow-input")
    for number in numbers:
        if slow and number % 200 == 0:
            time.sleep(0.04)
        yield 4 if hot and number % 10 < 6 else number % USERS, number


def score(visit: tuple[int, int], rounds: int = 1000) -> int:
    state = visit[1]
    for _ in range(rounds):
        state = (state * 1103515245 + 12345) & 0xFFFF
    return state


if __name__ == "__main__":
    with SparkContext() as spark:
        while True:
            visits = spark.range(VISITS, numSlices=3).mapPartitions(read)
            print("total", visits.partitionBy(PARTITIONS).map(score).sum(), flush=True)
            if has("stop"):
                break
            if has("slow-driver"):
                score((0, 0), 25_000_000)
