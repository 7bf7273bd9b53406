"""Puts one job through faults, one after another, and keeps each as a bundle with a truth.json."""

import json
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import dues
from faults import FAULTS
from local_cluster import BINARY, Json, wait_for
from marks import BUNDLE
from subjects import Launch, Subject

LONGEST_RECOVERY_S = 60


@dataclass(frozen=True)
class Plan:
    out: Path
    calm_s: int
    fault_s: int
    attempts: int  # at a fault, while the hypervisor disturbs it


def wait_windows(count: int) -> range:
    first = int(time.time())
    time.sleep(max(0, first + count - time.time()))
    return range(first, first + count)


class Session:
    def __init__(self, launch: Launch, plan: Plan) -> None:
        self._launch, self._lab, self._plan = launch, launch.lab, plan
        self._progress = dues.Progress(launch.directory)
        self._steal = 0.0

    def suffer(self, name: str) -> tuple[Path, Json]:
        fault, victim = FAULTS[name], self._launch.random.choice(self._lab.machines)
        self._steal = 0
        began, own = time.time(), self._own_seconds()
        before = self._watch(self._plan.calm_s)
        with fault.inject(self._lab, victim, self._launch.random) as strength:
            during = self._watch(self._plan.fault_s + 1)[1:]
            used = min(now - then for now, then in zip(self._own_seconds(), own)) / (time.time() - began)
        if not fault.fatal:
            self._recover(before)
        self._progress.refresh()
        victims = [row for row in self._report(before[-1])["workers"] if victim.name.startswith(row["host"])]
        assert victims, f"no worker ran on {victim.name}"
        known = {
            "about": f"{self._launch.job}, {name} on {victim.name}: {strength}",
            "victims": [row["worker"] for row in victims],
            "steal": round(self._steal, 2),
            "strangers": None if fault.fatal else round(1 - used, 2),  # the most that other work had of a core
            **dues.work_out(fault, victims, self._progress, before, during),
        }
        folder = self._plan.out / f"{self._launch.job}-{name}"
        folder.mkdir(parents=True, exist_ok=True)
        self._export(range(before.start, during.stop), folder / BUNDLE)
        (folder / "truth.json").write_text(json.dumps(known) + "\n")
        return folder, known

    def _own_seconds(self) -> list[float]:
        return [machine.own_seconds() for machine in self._lab.machines]

    def _watch(self, count: int) -> range:
        stolen = [machine.steal_seconds() for machine in self._lab.machines]
        windows = wait_windows(count)
        for machine, before in zip(self._lab.machines, stolen):
            self._steal = max(self._steal, (machine.steal_seconds() - before) / count)
        return windows

    def _recover(self, usual: range) -> None:
        """Waits until the job has worked off its backlog."""
        for _ in range(LONGEST_RECOVERY_S // 2):
            lately = wait_windows(2)
            self._progress.refresh()
            if self._progress.health(lately, usual).fine():
                return

    def _report(self, window: int) -> Json:
        job = self._launch.job
        return wait_for(lambda: self._lab.peers[0].reports(job, window), f"window {window} of {job}")[0]

    def _export(self, windows: range, path: Path) -> None:
        self._report(windows[-1])
        options = [f"--job={self._launch.job}", f"--from={windows[0]}", f"--to={windows[-1]}", f"--out={path}"]
        subprocess.run([BINARY, "export", "--format=bundle", *options], check=True, capture_output=True)


def record(subject: Subject, launch: Launch, faults: list[str], plan: Plan) -> Iterator[Path]:
    """Yields each recording's folder."""
    with subject.running(launch):
        wait_windows(subject.warm_up_s)
        session = Session(launch, plan)
        for name in faults:
            for _ in range(plan.attempts):
                folder, known = session.suffer(name)
                if FAULTS[name].fatal or not dues.disturbed(known):
                    break
            yield folder
