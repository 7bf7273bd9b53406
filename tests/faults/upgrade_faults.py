"""A loaded cluster of the last release is upgraded one peer at a time. Each report must replay with its own engine."""

import functools
import subprocess
from pathlib import Path

from busy_faults import busy_load
from history import History, Json
from local_cluster import BINARY, ROOT, wait_for
from scenario import PROMPT, scenario
from testbed import FOUNDERS, PATIENCE_S, Bed, Setup

MIXED_S = 12  # longer than the grace, and than a span


@functools.cache
def release(format_number: int) -> Path:
    """Optimised, as it was released. Otherwise it is late with these loads before any upgrade has begun."""
    command = [str(ROOT / "scripts/build-previous"), str(format_number), "Release"]
    return Path(subprocess.check_output(command, text=True).strip())


def last_release() -> Path:
    return release(1)


OLD = Setup(options=["--segment-bytes=3GB"], program=last_release)


def engines(bed: Bed) -> list[int]:
    """Of the reports so far, in order."""
    reports = History.load([bed.directory]).reports.values()
    return [engine for _, engine in sorted((report["window"], report["engine"]) for report in reports)]


def story(bed: Bed) -> str:
    """Each report of the job `slow` as its engine, and a sign: the straggler is named, `unknown`, `none`, or else."""
    signs = {"unknown": "?", "none": "."}
    verdicts = [(report["engine"], report["verdict"]) for report in bed.peers[0].reports("slow")]
    return "".join(f"{engine}{'!' if v.get('worker') == 3 else signs.get(v['kind'], 'x')}" for engine, v in verdicts)


def switch(bed: Bed, number: int, old: Path, new: Path) -> None:
    argv = bed.peers[number].argv
    argv[argv.index(str(old))] = str(new)
    bed.start(number)
    bed.peers[number].wait_ready(PATIENCE_S)


def upgrade(bed: Bed, number: int) -> None:
    bed.recorder.programs[engines(bed)[0]] = last_release()
    switch(bed, number, last_release(), BINARY)


@scenario(PROMPT, OLD, busy_load(delay_s=2))
def upgraded_slowly(bed: Bed) -> Json:
    """Beside a job on the old library, whose straggler has been named before the upgrade begins."""
    options = ("--job=slow", "--virtual", "--workers=16", "--rate=5000", "--fault=straggler:worker=3,factor=3,at=10s")
    command = [str(last_release()), "synth", *options]
    job = subprocess.Popen(command, env=bed.recorder.environment, stdout=subprocess.DEVNULL)
    try:
        wait_for(lambda: "!" in story(bed), "the straggler to be named", PATIENCE_S)
        for number in FOUNDERS:
            upgrade(bed, number)
            bed.go_on(MIXED_S)
        told = story(bed)
    finally:
        job.kill()
    assert not set(told.partition("!")[2]) & set(".x") and told.endswith("!"), f"the upgrade cost right answers: {told}"
    return {"verdicts": told}


@scenario(PROMPT, Setup(peers=6, options=OLD.options, program=last_release), busy_load(delay_s=2))
def upgraded_six_peers(bed: Bed) -> Json:
    """The last old peers are then far down the line for most windows. The engine must still change only once."""
    for number in range(6):
        upgrade(bed, number)
        bed.go_on(MIXED_S)
    made = engines(bed)
    assert made == sorted(made) and made[0] < made[-1], f"the engine did not change once: {made}"
    return {"engines": "".join(map(str, made))}


@scenario(PROMPT, OLD, busy_load(delay_s=2))
def upgraded_as_soon_as_ready_and_a_disk_lost(bed: Bed) -> None:
    for number in reversed(FOUNDERS):
        upgrade(bed, number)
    bed.wait_healthy()
    bed.wipe(0)
    bed.start(0)
    bed.go_on(MIXED_S)


@scenario(PROMPT, OLD, busy_load(delay_s=2))
def upgraded_half_way_with_peers_failing_and_rolled_back(bed: Bed) -> Json:
    """An old peer and a new one lose their disks, with one peer upgraded and with two."""
    for number in (0, 1):
        upgrade(bed, number)
        for victim in (2, number):
            bed.wait_healthy()
            bed.wipe(victim)
            bed.go_on(3)
            bed.start(victim)
            bed.wait_ready()
    for number in (0, 1):
        switch(bed, number, BINARY, last_release())
        bed.go_on(3)
    return {"engines": "".join(map(str, engines(bed)))}
