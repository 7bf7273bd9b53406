"""The adapter's own thread. It records what the rank cannot while that is blocked, and says where its code is."""

from __future__ import annotations

import threading

from holdup import Job
from holdup._stacks import stacks_of, start_unlisted
from holdup.torch._clock import SLICE_NS
from holdup.torch._frames import place
from holdup.torch._rank import Rank

_LONGEST_STOP_S = 1


class Watcher:
    def __init__(self, rank: Rank, job: Job, number: int) -> None:
        self._rank = rank
        self._job = job
        self._number = number
        self._running = threading.Lock()  # a wait for a lock costs far less than one for an Event
        self._running.acquire()
        self._stopped = threading.Event()
        start_unlisted(self._run)

    def stop(self) -> None:
        self._running.release()
        self._stopped.wait(_LONGEST_STOP_S)

    def _run(self) -> None:
        self._rank.guard.hook(self._watch)()
        self._stopped.set()

    def _watch(self) -> None:
        sampled_slice = 0
        is_stopping = False
        while (clock := self._rank.clock) and not self._rank.guard.is_out:
            pause_ns = clock.catch_up()
            if is_stopping:
                return
            if (present_slice := self._job.now() // SLICE_NS) != sampled_slice:
                sampled_slice = present_slice
                self._sample(threading.main_thread())
            is_stopping = self._running.acquire(timeout=pause_ns / 1e9)

    def _sample(self, thread: threading.Thread) -> None:
        (stack,) = stacks_of([thread])
        if stack:
            self._job.frame(self._number, place(stack))
            self._job._tell_stack(self._number, stack, thread.native_id)
