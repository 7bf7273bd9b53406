"""What befalls the cluster in the second in which a round's faults begin."""

from __future__ import annotations

import contextlib
import os
import signal
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from control_groups import group_path, limit_group, remove_group
from local_cluster import cpu_seconds
from testbed import Bed, repeating, send

QUOTA_PERIOD_S = 0.02
SHORT_PERIOD_US = 10_000  # of a cgroup's quota, so that it seems to be a slower core
MEASURE_S = 3


class Upset:
    """Nothing. What a subclass puts on `stack` lasts until the round's answers have been watched."""

    most_jobs = 100  # in a round

    def __init__(self, bed: Bed, stack: contextlib.ExitStack, turn: int) -> None:
        self.bed, self.stack, self.turn = bed, stack, turn

    def prepare(self) -> None:
        """Before the jobs start."""

    def settle(self) -> None:
        """Once they have run for some seconds, and five or more before the onsets."""

    def strike(self) -> None:
        """In the second of the onsets."""


@contextlib.contextmanager
def quota(pids: list[int], share: float) -> Iterator[None]:
    """The processes run for that share of the time, in turns so short that they seem to have a slower core."""

    def stutter() -> None:
        send(pids, signal.SIGSTOP)
        time.sleep(QUOTA_PERIOD_S * (1 - share))
        send(pids, signal.SIGCONT)

    with repeating(stutter, QUOTA_PERIOD_S * share) if share < 1 else contextlib.nullcontext():
        yield


class Loaded(Upset):
    """Each peer has one core, and as much of its time as makes the peer `busy`. This needs root, for cgroups."""

    busy = 0.7
    most_jobs = 2

    def prepare(self) -> None:
        bed, cores = self.bed, sorted(os.sched_getaffinity(0))
        self.pids = [bed.processes(number) for number in bed.present()]
        if len(cores) <= len(self.pids):
            raise SystemExit("a row under load needs a core for each peer, and more for the jobs")
        for core, pids in zip(cores, self.pids):
            for task in (task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(task.name), {core})
        os.sched_setaffinity(0, cores[len(self.pids) :])
        self.stack.callback(os.sched_setaffinity, 0, cores)
        self.groups = [group_path("cpu", f"holdup-answers-{os.getpid()}-{number}") for number in bed.present()]
        for group, pids in zip(self.groups, self.pids):
            group.mkdir()
            self.stack.callback(remove_group, group)
            for pid in pids:
                (group / "cgroup.procs").write_text(str(pid))
        self.stack.callback(bed.kill, *bed.present())

    def settle(self) -> None:
        before = [sum(map(cpu_seconds, pids)) for pids in self.pids]
        time.sleep(MEASURE_S)
        needs = [(sum(map(cpu_seconds, pids)) - used) / MEASURE_S for pids, used in zip(self.pids, before)]
        self.share = sum(needs) / len(needs) / self.busy
        print("  cores that the peers need:", *(f"{need:.2f}" for need in needs), file=sys.stderr)
        # The ledger's leader is the victim in the first round, and then each of the others.
        self.victim = (self.bed.leader() + self.turn) % len(self.pids)
        for group in self.groups:
            limit_group(group, self.share, SHORT_PERIOD_US)


class PeerKilled(Loaded):
    def strike(self) -> None:
        self.bed.kill(self.victim)


class PeerPaused(Loaded):
    def strike(self) -> None:
        self.stack.enter_context(self.bed.paused(self.victim))


class PeerSlowed(Loaded):
    def strike(self) -> None:
        limit_group(self.groups[self.victim], self.share / 10)


class ZoneLost(Upset):
    """The zone of the ledger's leader. Its peers fall silent, as in a power cut, or in every other round are killed."""

    def prepare(self) -> None:
        self.bed.wait_all_healthy()

    def settle(self) -> None:
        self.victims = self.bed.zone_of(self.bed.leader())

    def strike(self) -> None:
        if self.turn % 2:
            self.bed.kill(*self.victims)
        else:
            self.stack.enter_context(self.bed.paused(*self.victims))


class TwoPeersLost(ZoneLost):
    def settle(self) -> None:
        leader = self.bed.leader()
        self.victims = [leader, self.bed.random.choice([other for other in self.bed.present() if other != leader])]
