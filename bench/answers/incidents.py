"""Jobs in which a fault begins at a known instant. Each process of a job is a real one, with the real library."""

from __future__ import annotations

import os
import random
import signal
import subprocess
import time

from local_cluster import BINARY, Json, free_ports
from testbed import Bed

WORKERS = 8
LATE_S = 5
LARGE_JOB = os.environ.get("LARGE_JOB", "--workers 200 --rate 150000").split()


class Incident:
    """A subclass starts its job in `launch`, and says in `verdict` what the answer must be from the onset on."""

    verdict: Json
    # Between two questions: while the answer is due, and otherwise. Times are too long by up to the first.
    pauses_s = (0.05, 0.25)
    asked_before_s = 0.0  # the onset

    def __init__(self, bed: Bed, job: str, start: int, onset: float, chance: random.Random) -> None:
        self.bed, self.job, self.start, self.onset = bed, job, start, onset
        self.failure = int(onset) + chance.random()  # another instant of the same second
        self.culprit = chance.randrange(WORKERS - 1)
        self.signals: list[tuple[float, subprocess.Popen[bytes], signal.Signals]] = []  # to send, each at its time
        self._processes: list[subprocess.Popen[bytes]] = []

    def __enter__(self) -> Incident:
        self.launch()
        return self

    def __exit__(self, *_: object) -> None:
        for process in self._processes:
            process.kill()
            process.wait()

    def launch(self) -> None:
        raise NotImplementedError

    def may_lack(self) -> set[int]:
        """The workers that a report may list as missing."""
        return set()

    def synth(self, *options: object) -> subprocess.Popen[bytes]:
        command = [str(BINARY), "synth", "--job", self.job, *map(str, options)]
        quiet = subprocess.DEVNULL
        self._processes.append(subprocess.Popen(command, env=self.bed.recorder.environment, stdout=quiet, stderr=quiet))
        return self._processes[-1]

    def virtual_straggler(self, *options: object) -> subprocess.Popen[bytes]:
        fault = f"straggler:worker={self.culprit},factor=3,at={self.onset - self.start:.3f}s"
        return self.synth("--virtual", "--at", self.start, "--seed", int(self.onset * 1e6), "--fault", fault, *options)


class Straggler(Incident):
    """The virtual job, whose events do not depend on the machine. Its last worker has a process of its own."""

    def launch(self) -> None:
        self.verdict = {"kind": "slow_worker", "worker": self.culprit}
        self.part(f"0-{WORKERS - 2}")
        self.launch_last_worker()

    def launch_last_worker(self) -> None:
        self.part(WORKERS - 1)

    def part(self, only: object, *options: object) -> subprocess.Popen[bytes]:
        return self.virtual_straggler("--workers", WORKERS, "--rate", 5000, "--only", only, *options)


class StragglerAsAProcessFinishes(Straggler):
    def launch_last_worker(self) -> None:
        self.part(WORKERS - 1, "--duration", f"{self.failure - self.start:.3f}s")


class StragglerAfterAProcessFinished(Straggler):
    def launch_last_worker(self) -> None:
        self.part(WORKERS - 1, "--duration", "2s")


class StragglerAsTelemetryStalls(Straggler):
    """The other workers go on receiving from the stopped process, so only its telemetry is held up."""

    def launch_last_worker(self) -> None:
        process = self.part(WORKERS - 1)
        self.signals += [(self.failure, process, signal.SIGSTOP), (self.failure + LATE_S, process, signal.SIGCONT)]


class StragglerBesideLateTelemetry(Straggler):
    def launch_last_worker(self) -> None:
        self.part(WORKERS - 1, "--delay", f"{LATE_S}s")


class StragglerInALargeJob(Incident):
    """Questions are part of the load that is measured before the onset, so they come at one pace throughout."""

    pauses_s = (0.1, 0.1)
    asked_before_s = 7

    def launch(self) -> None:
        self.verdict = {"kind": "slow_worker", "worker": self.culprit}
        self.virtual_straggler(*LARGE_JOB)


class Freeze(Incident):
    """The real job, whose other workers come to wait for the last."""

    blow = signal.SIGSTOP

    def launch(self) -> None:
        self.verdict = {"kind": "silent_worker", "worker": WORKERS - 1}
        job = ("--workers", WORKERS, "--rate", 1000, "--load", 0.002, "--port", free_ports(WORKERS))
        self.synth(*job, "--only", f"0-{WORKERS - 2}")
        self.signals.append((self.onset, self.synth(*job, "--only", WORKERS - 1), self.blow))

    def may_lack(self) -> set[int]:
        return {WORKERS - 1}


class Kill(Freeze):
    blow = signal.SIGKILL


class ElasticStraggler(Incident):
    """With no coordinator, so that every report waits. The job counts from its own start, a moment after this."""

    def launch(self) -> None:
        executor = 1000 * (self.culprit + 1)
        self.verdict = {"kind": "slow_worker", "worker": executor}
        fault = f"straggler:worker={executor},factor=8,at={self.onset - time.time():.3f}s"
        self.synth("--elastic", "--workers", WORKERS, "--fault", fault)
