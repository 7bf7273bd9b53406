"""What demo-job does once the library is built.  Usage: demo_lammps.py JOB SECONDS"""

import os
import signal
import subprocess
import sys
import time

from local_mpi import Job, lammps, recording, spare_cores

SLOW_RANK = 1


def main(name: str, seconds: int) -> None:
    signal.signal(signal.SIGTERM, lambda received, _: sys.exit(128 + received))
    cores = spare_cores(4)
    if len(cores) < 2:
        sys.exit("The MPI demo needs two cores.")
    healthy_s = min(seconds // 3, 10)
    print(f"Starting LAMMPS on {len(cores)} ranks, unchanged but for LD_PRELOAD=libholdup_mpi.so.")
    print(f"After {healthy_s} s, other processes will crowd onto the core of rank {SLOW_RANK}.", flush=True)
    environment = recording(name, os.environ["HOLDUP_CLUSTER"])
    with Job(lammps(seconds, len(cores)), cores, environment, stdout=subprocess.DEVNULL) as job:
        time.sleep(healthy_s)
        os.write(3, f"{time.time()} {SLOW_RANK}\n".encode())
        with job.crowded(SLOW_RANK):
            job.finish(seconds + 60)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]))
