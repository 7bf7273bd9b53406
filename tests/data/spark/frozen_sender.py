"""Both of two executors write shuffle blocks. Executor 1 is then frozen, so executor 0 waits for its blocks."""

import os
import signal
import time
from collections.abc import Iterable
from pathlib import Path

from pyspark import SparkContext


def executor_and_its_process(_: Iterable[int]) -> list[tuple[int, tuple[str, int]]]:
    jvm = int(Path(f"/proc/{os.getppid()}/stat").read_text().split()[3])  # the parent of Python's daemon
    words = Path(f"/proc/{jvm}/cmdline").read_text().split("\0")
    return [(partition, (words[words.index("--executor-id") + 1], jvm)) for partition in range(2)]


spark = SparkContext()
while spark._jsc.sc().getExecutorIds().size() < 2:
    time.sleep(0.1)
shuffled = spark.parallelize(range(2), 2).barrier().mapPartitions(executor_and_its_process).partitionBy(2)
os.kill(dict(shuffled.values().collect())["1"], signal.SIGSTOP)
shuffled.count()
