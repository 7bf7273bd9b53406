"""Puts one job through faults, one after another, and keeps each as a bundle with a truth.json."""

import json
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import truth
from faults import FAULTS
from grading import BUNDLE
from lab import Lab
from local_cluster import BINARY, Json, wait_for
from subjects import Launch, Subject

LONGEST_RECOVERY_S = 60


def next_window() -> int:
    time.sleep(1 - time.time() % 1)
    return int(time.time())


def wait_windows(count: int) -> range:
    first = int(time.time())
    for _ in range(count):
        next_window()
    return range(first, first + count)


def report_of(lab: Lab, job: str, window: int) -> Json:
    return wait_for(lambda: lab.peers[0].reports(job, window), f"the report of window {window} of {job}")[0]


def recover(progress: truth.Progress, usual: range) -> None:
    """Waits until the job has worked off its backlog."""
    for _ in range(LONGEST_RECOVERY_S):
        lately = wait_windows(2)
        progress.refresh()
        if progress.health(lately, usual).fine():
            return


def record(subject: Subject, launch: Launch, faults: list[str], out: Path, calm_s: int, fault_s: int) -> Iterator[Path]:
    """Yields each recording's folder."""
    lab, progress = launch.lab, truth.Progress(launch.directory)
    with subject.running(launch):
        wait_windows(subject.warm_up_s)
        for name in faults:
            fault, victim = FAULTS[name], launch.random.choice(lab.machines)
            before = wait_windows(calm_s)
            with fault.inject(lab, victim, launch.random) as strength:
                during = wait_windows(fault_s + 1)[1:]
            if not fault.fatal:
                recover(progress, before)
            progress.refresh()
            rows = report_of(lab, launch.job, before[-1])["workers"]
            victims = [row for row in rows if victim.name.startswith(row["host"])]
            assert victims, f"no worker ran on {victim.name}: {rows}"
            folder = out / f"{launch.job}-{name}"
            folder.mkdir(parents=True, exist_ok=True)
            report_of(lab, launch.job, during[-1])
            export = ["export", f"--job={launch.job}", f"--from={before[0]}", f"--to={during[-1]}", "--format=bundle"]
            subprocess.run([BINARY, *export, f"--out={folder / BUNDLE}"], check=True, capture_output=True)
            known = {
                "about": f"{launch.job}, {name} on {victim.name}: {strength}",
                "victims": [row["worker"] for row in victims],
            }
            (folder / "truth.json").write_text(
                json.dumps(known | truth.work_out(fault, victims, progress, before, during)) + "\n"
            )
            yield folder
