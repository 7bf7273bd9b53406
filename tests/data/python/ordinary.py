"""Draws, saves, forks and fails, with a secret in its arguments, keys and error.  Usage: ordinary.py SECRET"""

import os
import random
import signal
import sys
import threading
import time
from pathlib import Path

import holdup

random.seed(0)
with holdup.Job("ordinary-python", 1) as job, job.worker(0) as worker:
    worker.sample_stacks()
    for step in range(30):
        worker.run(job.op("draw"), 1)
        worker.key(job.op("draw"), sys.argv[1])
        Path(str(step)).write_text(str(random.random()))
        time.sleep(0.05)
        worker.output()
    print(os.waitpid(os.fork() or os._exit(7), 0)[1], threading.active_count(), random.random())
    print([signal.getsignal(number) for number in signal.Signals], signal.pthread_sigmask(signal.SIG_BLOCK, []))
    raise ValueError(sys.argv[1])
