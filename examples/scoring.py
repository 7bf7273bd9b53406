#!/usr/bin/env python3
"""Four processes score a batch each, and a fifth merges the results. Worker 2 is three times slower.

Usage: scoring.py JOB SECONDS
"""

import multiprocessing
import sys
import time
import uuid
from multiprocessing.connection import Connection

import holdup

SCORERS, MERGER, SLOW = 4, 4, 2
BATCH = 100


def take(worker: holdup.Worker, op: holdup.Operator, pipe: Connection, sender: int) -> int:
    if not pipe.poll():
        worker.wait(op)  # only if it really blocks
    seq: int = pipe.recv()
    worker.recv(sender, 0, seq)
    return seq


def give(worker: holdup.Worker, pipe: Connection, receiver: int, seq: int) -> None:
    worker.send(receiver, 0, seq)  # before it leaves, or it could arrive first
    pipe.send(seq)


def score(name: str, run: str, number: int, steps: int, pipe: Connection) -> None:
    with holdup.Job(name, SCORERS + 1, run=run) as job, job.worker(number, f"score {number}") as worker:
        op = job.op("score")
        for _ in range(steps):
            seq = take(worker, op, pipe, MERGER)
            worker.run(op, BATCH)
            time.sleep(0.03 if number == SLOW else 0.01)  # the work
            give(worker, pipe, MERGER, seq)


def merge(name: str, run: str, steps: int, pipes: list[Connection]) -> None:
    with holdup.Job(name, SCORERS + 1, run=run) as job, job.worker(MERGER, "merge") as worker:
        op = job.op("merge")
        for step in range(steps):
            worker.run(op, SCORERS * BATCH)
            for number, pipe in enumerate(pipes):
                give(worker, pipe, number, step)
            for number, pipe in enumerate(pipes):
                take(worker, op, pipe, number)
            worker.output()


if __name__ == "__main__":
    name, steps = sys.argv[1], int(float(sys.argv[2]) / 0.03)
    run = uuid.uuid4().hex  # the same in every process of this launch
    pairs = [multiprocessing.Pipe() for _ in range(SCORERS)]
    for number, (_, theirs) in enumerate(pairs):
        multiprocessing.Process(target=score, args=(name, run, number, steps, theirs)).start()
    merge(name, run, steps, [ours for ours, _ in pairs])
