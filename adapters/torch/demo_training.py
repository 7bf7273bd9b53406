"""What demo-job does.  Usage: demo_training.py JOB SECONDS"""

import os
import signal
import subprocess
import sys
import time

from injection import pin, rivals
from local_cluster import BINARY, wait_for
from local_torch import ADAPTER, TRAIN, Torchrun, on_loopback, recording

SLOW_RANK = 1


def is_training(name: str) -> bool:
    why = subprocess.run([BINARY, "why", "--job", name, "--json", "--final"], capture_output=True)
    return b'"since_output_ms"' in why.stdout


def main(name: str, seconds: int) -> None:
    signal.signal(signal.SIGTERM, lambda received, _: sys.exit(128 + received))
    cores = sorted(os.sched_getaffinity(0))[-4:]
    if len(cores) < 2:
        sys.exit("The PyTorch demo needs two cores.")
    healthy_s = min(seconds // 3, 10)
    print(f"Starting a DDP job on {len(cores)} ranks, unchanged but for `torchrun -m holdup.torch`.")
    print(f"After {healthy_s} s, other processes will crowd onto the core of rank {SLOW_RANK}.", flush=True)
    arguments = [*on_loopback(len(cores)), *ADAPTER, TRAIN, "ddp", "--seconds", seconds]
    with Torchrun(arguments, recording(name, os.environ["HOLDUP_CLUSTER"]), stdout=subprocess.DEVNULL) as job:
        for rank, core in enumerate(cores):
            pin(job.pid(rank), core)
        wait_for(lambda: is_training(name), "the first steps", 180)
        time.sleep(healthy_s)
        os.write(3, f"{time.time()} {SLOW_RANK}\n".encode())
        with rivals(job.pid(SLOW_RANK)):
            job.finish(seconds + 60)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]))
