"""A loaded cluster of the last release is upgraded as the manual says: first all peers, and then the job's library.

Each report must replay with its own engine.
"""

import contextlib
import functools
import subprocess
import time
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

from busy_faults import busy_load
from checker import GRACE_S, JobCheck
from history import History, Json
from kept_faults import nothing_lost
from local_cluster import BINARY, ROOT, wait_for
from scenario import PROMPT, SAFE, scenario
from testbed import FOUNDERS, PATIENCE_S, Bed, Setup

DELAY_S = 2  # of one source, so that acknowledged events are in windows that are not sealed
LOAD = busy_load(DELAY_S)
SETTLED_S = 12  # longer than the grace, and than a span
UNWATCHED_S = 30  # the most that an upgrade may take, and that a report of that time may be late


@functools.cache
def last_release() -> Path:
    """Optimised, as it was released. Otherwise it is late with these loads before any upgrade has begun."""
    script = ROOT / "scripts/build-previous"
    commit = subprocess.check_output([script], text=True).split()[-1]
    return Path(subprocess.check_output([script, commit, "Release"], text=True).strip())


OLD = Setup(options=["--segment-bytes=3GB"], program=last_release)


def switch(bed: Bed, *numbers: int) -> None:
    bed.kill(*numbers)
    for argv in (bed.peers[number].argv for number in numbers):
        argv[argv.index(str(last_release()))] = str(BINARY)
    bed.start(*numbers)


def is_only_the_old_launch(job: JobCheck, window: int, entry: Json) -> bool:
    """It could not say goodbye, so it is listed until it expires. The new one, with its workers, lacks nothing."""
    worker = entry["worker"]
    counted = sum(row["events"] for row in job.reports[window]["workers"] if row["worker"] == worker)
    return bool(entry.get("replaced")) and counted >= job.least[window, worker]


@contextlib.contextmanager
def upgrading(bed: Bed, loses_disk: bool = False) -> Iterator[Json]:
    """The block upgrades the peers. The job is then relaunched, and only the windows between may be late or partial.

    With `loses_disk`, a disk is lost once the job is watched again.
    """
    bed.go_on(SETTLED_S)
    old_engine = bed.peers[0].reports(bed.recorder.job)[0]["engine"]
    bed.recorder.replayers[old_engine] = last_release()
    unwatched_from = int(time.time()) - DELAY_S - 1
    bed.recorder.program = BINARY
    figures: Json = {}
    yield figures
    bed.recorder.stop_sources()
    busy_load(DELAY_S, run="upgraded")(bed)
    watched_from = int(time.time()) + 2
    bed.go_on(GRACE_S + SETTLED_S)
    if loses_disk:
        bed.wait_healthy()
        bed.wipe(1)
        bed.start(1)
        bed.go_on(SETTLED_S)

    assert watched_from - unwatched_from <= UNWATCHED_S, f"the job was unwatched for {watched_from - unwatched_from} s"
    job = JobCheck(History.load([bed.directory]), bed.recorder.job, SAFE)
    for window, delay_s in job.delays_s().items():
        assert delay_s <= UNWATCHED_S, f"window {window} was {delay_s:.1f} s late"
        if not unwatched_from <= window < watched_from and not job.waits_out_grace(window):
            missing = [
                entry
                for entry in job.reports[window]["missing"]
                if not (window >= watched_from and is_only_the_old_launch(job, window, entry))
            ]
            assert not missing and delay_s <= PROMPT.within_s, f"window {window}, {delay_s:.1f} s late, lacks {missing}"
    made = [report["engine"] for report in job.reports.values()]
    assert made == sorted(made) and made[0] < made[-1], f"the engine did not change once: {made}"
    figures["unwatched_s"] = watched_from - unwatched_from


def story(bed: Bed) -> str:
    """Each report of the job `slow` as a sign: the straggler is named, `unknown`, `none`, or anything else."""
    signs = {"unknown": "?", "none": "."}
    verdicts = [report["verdict"] for report in bed.peers[0].reports("slow")]
    return "".join("!" if verdict.get("worker") == 3 else signs.get(verdict["kind"], "x") for verdict in verdicts)


@contextlib.contextmanager
def straggling(bed: Bed, from_s: int) -> Iterator[None]:
    """Runs the job `slow` on the sources' release. The block begins once its straggler is named."""
    before = len(story(bed))
    fault = f"--fault=straggler:worker=3,factor=3,at={from_s}s"
    command = [str(bed.recorder.program), "synth", "--job=slow", "--virtual", "--workers=16", "--rate=5000", fault]
    with subprocess.Popen(command, env=bed.recorder.environment, stdout=subprocess.DEVNULL) as job:
        try:
            wait_for(lambda: "!" in story(bed)[before:], "the straggler to be named", PATIENCE_S)
            yield
        finally:
            job.kill()


@scenario(SAFE, OLD, LOAD)
def upgraded_beside_a_straggler(bed: Bed) -> Json:
    with straggling(bed, from_s=10), upgrading(bed) as figures:
        switch(bed, *FOUNDERS)
        bed.wait_all_healthy()
    with straggling(bed, from_s=0):
        bed.go_on()
        told = story(bed)
    assert not set(told.partition("!")[2]) & set(".x") and told.endswith("!"), f"the upgrade cost right answers: {told}"
    return figures | {"verdicts": told}


@scenario(SAFE, replace(OLD, peers=6), LOAD)
def upgraded_six_peers(bed: Bed) -> Json:
    with upgrading(bed) as figures:
        switch(bed, *bed.present())
        bed.wait_all_healthy()
    return figures


@scenario(SAFE, OLD, LOAD)
def upgraded_and_a_disk_lost_as_soon_as_healthy(bed: Bed) -> Json:
    with upgrading(bed, loses_disk=True) as figures:
        switch(bed, *FOUNDERS)
        bed.wait_healthy()
        bed.wipe(0)
        bed.start(0)
    return figures


@scenario(SAFE, OLD, LOAD)
def upgraded_slowly_and_the_last_old_disk_lost(bed: Bed) -> Json:
    """Two old peers go on without the first, and then two new ones without the last."""
    bed.go_on(SETTLED_S)
    switch(bed, 2)
    with upgrading(bed, loses_disk=True) as figures:
        switch(bed, 1)
        time.sleep(SETTLED_S)
        bed.wipe(0)
        switch(bed, 0)
        bed.wait_all_healthy()
    return figures


@scenario(SAFE, OLD, LOAD)
def kept_through_upgrading(bed: Bed) -> Json:
    with contextlib.ExitStack() as upgrade, nothing_lost(bed):  # so the disk is lost before the job is relaunched
        figures = upgrade.enter_context(upgrading(bed))
        switch(bed, *FOUNDERS)
    return figures
