"""A job's process for steering.py, which obeys lines such as "open 1", "end 1" and "tasks 1" on its input.

As a coordinator it also obeys "coordinate 0", and "vouch 10", "adopt 10", "stopped 10" and "lost 10" for ten numbers.
At "tell 1" it prints the windows of that worker's runs, but for those at a window's very edge.
"""

import select
import sys
import time
from collections import defaultdict

import holdup

STEP_S = 0.02
EDGE_S = 0.005


def main() -> None:
    name, workers, run = sys.argv[1:]
    with holdup.Job(name, int(workers), run=run) as job, open(0, "rb", buffering=0) as orders:
        op = job.op("step")
        running: dict[int, holdup.Worker] = {}
        reopened: set[int] = set()  # for every step
        windows: dict[int, list[int]] = defaultdict(list)
        while True:
            if select.select([orders], [], [], STEP_S - time.time() % STEP_S)[0]:
                if not (line := orders.readline()):
                    return
                order, number = line.split()[0], int(line.split()[1])
                if order == b"coordinate":
                    job.coordinate()
                elif order in (b"vouch", b"adopt"):
                    (job.vouch if order == b"vouch" else job.adopt)(number, 10)
                elif order in (b"stopped", b"lost"):
                    job.dismiss(number, lost=order == b"lost")
                elif order == b"tell":
                    print(*windows[number], flush=True)
                elif order == b"end":
                    running.pop(number).end()
                else:
                    running[number] = job.worker(number)
                (reopened.add if order == b"tasks" else reopened.discard)(number)
            for number in reopened:
                running[number].end()
                running[number] = job.worker(number)
            for number, worker in running.items():
                window = int(time.time() - EDGE_S)
                worker.run(op, 100)
                if window == int(time.time() + EDGE_S):
                    windows[number].append(window)


if __name__ == "__main__":
    main()
