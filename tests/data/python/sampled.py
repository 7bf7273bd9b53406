"""Ordinary threads whose stacks are sampled as often as can be. It prints what they found.  Usage: sampled.py CASE"""

import gc
import sys
import threading
import time
import weakref

import holdup
from holdup import _stacks


class Session:
    """Garbage that only a collection frees. Freeing it goes through the interpreter's list of threads."""

    def __init__(self) -> None:
        self.state, self.itself = threading.local(), self


def garbage() -> bool:
    Session()
    time.sleep(1e-4)
    return gc.isenabled()


def locals_are_freed() -> bool:
    def use() -> "weakref.ref[threading.Event]":
        local = threading.Event()
        time.sleep(0)
        return weakref.ref(local)

    return use()() is None and not gc.isenabled()


def work(number: int) -> None:
    with job.worker(number) as worker:
        worker.run(job.op("work"))
        worker.sample_stacks()
        while time.monotonic() < end:
            found.add(step())


step = {"garbage": garbage, "locals": locals_are_freed}[sys.argv[1]]
gc.set_threshold(30)
if step is locals_are_freed:
    gc.disable()
if sys.argv[2:] == ["audited"]:
    sys.addaudithook(lambda *_: None)
sys.setswitchinterval(1e-5)
_stacks._SLICE_S = 1e-4
job, end = holdup.Job("sampled", 8, quiet=True), time.monotonic() + 1.5
found: set[bool] = set()
for number in range(8):
    threading.Thread(target=work, args=(number,)).start()
for thread in threading.enumerate():
    if thread is not threading.current_thread() and (sys.argv[2:] == ["joins-all"] or not thread.daemon):
        thread.join()
print(found)
