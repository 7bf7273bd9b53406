"""A job for test_launches.py: threads that work in lock step, and a choice of ways to end."""

import argparse
import multiprocessing
import sys
import threading
import time

import holdup

STEP_S = 0.01


def work(arguments: argparse.Namespace) -> None:
    job = holdup.Job(arguments.job, arguments.workers, run=arguments.run)
    numbers = arguments.only or range(arguments.workers)
    op, barrier = job.op("step"), threading.Barrier(len(numbers))
    deadline = time.monotonic() + arguments.seconds

    def step(number: int) -> None:
        worker = job.worker(number)
        for seq in range(sys.maxsize):
            worker.run(op, 100)
            time.sleep(STEP_S * (3 if number == arguments.straggler else 1))
            worker.wait_group(op, 0, seq)
            if time.monotonic() > deadline:
                barrier.abort()
            try:
                barrier.wait()
            except threading.BrokenBarrierError:
                return
            worker.run(holdup.NO_OP)
            worker.output()

    threads = [threading.Thread(target=step, args=[number]) for number in numbers]
    for thread in threads:
        thread.start()
    if arguments.ending == "leave-threads":
        return
    for thread in threads:
        thread.join()
    if arguments.ending == "raise":
        raise RuntimeError("the job fails")
    if arguments.ending == "close":
        job.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--only", type=int, nargs="+")
    parser.add_argument("--run")
    parser.add_argument("--straggler", type=int)
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--ending", choices=["close", "return", "raise", "leave-threads"], default="close")
    parser.add_argument("--in-child", action="store_true", help="run in a child of multiprocessing")
    arguments = parser.parse_args()
    if not arguments.in_child:
        return work(arguments)
    child = multiprocessing.get_context("fork").Process(target=work, args=[arguments])
    child.start()
    child.join()


if __name__ == "__main__":
    main()
