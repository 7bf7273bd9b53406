"""Scenarios with TLS, live sources and constant exports, in which faults strike in the middle of large transfers."""

import contextlib
import os
import time
from collections.abc import Iterator

from history import Json
from scenario import PROMPT, UNNOTICED, Load, scenario
from testbed import FOUNDERS, Bed, Setup, repeating

WORKERS, RATE = 24, 150_000
PER_PROCESS = 4  # so few that the library's thread sleeps from one slice to the next
CROWD = min(400, 32 * len(os.sched_getaffinity(0)))  # more would starve the peers, whose cores they share
HOSTS = Setup(options=["--segment-bytes=3GB"], hosts=True)  # nothing ages out


def busy_load(delay_s: int, **options: object) -> Load:
    """One process is paced, and holds its telemetry back."""

    def load(bed: Bed) -> None:
        bed.recorder.start_source(
            WORKERS, range(PER_PROCESS), rate=RATE, paced_from_s=int(time.time()), delay_s=delay_s, **options
        )
        for first in range(PER_PROCESS, WORKERS, PER_PROCESS):
            bed.recorder.start_source(
                WORKERS, range(first, first + PER_PROCESS), rate=RATE, queued_percent=25, **options
            )

    return load


@contextlib.contextmanager
def exporting(bed: Bed) -> Iterator[Json]:
    """An export may break off, if it says so. The checker compares all that each gave with what was served."""
    counts = {"exports": 0, "exports_failed": 0}

    def export() -> None:
        counts["exports"] += 1
        counts["exports_failed"] += not bed.recorder.replay(bed.newest_window() - 1, bed.newest_window())

    with repeating(export, 0.1):
        yield counts
    assert counts["exports_failed"] < counts["exports"], "no export succeeded"


@scenario(UNNOTICED, HOSTS, busy_load(delay_s=0), alone=True)
def busy_connections_reset(bed: Bed) -> Json:
    """At each peer in turn, so frames and TLS records end half way."""
    with exporting(bed) as figures:
        for number in FOUNDERS:
            bed.network.reset(number, percent=2)
            bed.go_on(8)
            bed.network.heal(number)
            bed.wait_ready()
            bed.go_on(2)
    return figures


@scenario(UNNOTICED, HOSTS, busy_load(delay_s=0))
def busy_survivors_share_a_lost_peers_work(bed: Bed) -> Json:
    def loaded() -> list[int]:
        return [peer.get("/api/v1/status").json()["counters"]["slices_loaded"] for peer in bed.peers[1:]]

    bed.network.cut(0)
    bed.cut_power(0)
    bed.go_on(3)
    before = loaded()
    bed.go_on(15)
    fewer, more = sorted(now - then for now, then in zip(loaded(), before))
    bed.network.heal(0)
    bed.start(0)
    assert more <= 1.3 * fewer, f"one peer loaded {more} slices, and the other {fewer}"
    return {"slices_loaded": [fewer, more]}


def crowd(bed: Bed) -> None:
    start = int(time.time()) + 1
    for worker in range(CROWD):
        bed.recorder.start_source(CROWD, range(worker, worker + 1), rate=10_000, paced_from_s=start)


@scenario(PROMPT, HOSTS, crowd, alone=True)
def cold_start_of_many_processes(bed: Bed) -> None:
    """Each has one worker and makes its own connections, to peers that have served nothing yet."""
    bed.go_on(8)


@scenario(PROMPT, HOSTS, busy_load(delay_s=3), alone=True)
def busy_disks_lost_while_reports_are_late(bed: Bed) -> Json:
    """Every window then has segments that only a fence's copies or a slowed repair can save, and must replay."""
    repaired_s = []
    bed.go_on(12)
    with exporting(bed) as figures:
        for number in FOUNDERS:
            time.sleep(bed.random.random())
            bed.network.cut(number)  # so that calls to it hang
            bed.wipe(number)
            bed.go_on(0)
            bed.network.heal(number)
            bed.start(number)
            began = time.monotonic()
            bed.wait_repaired()
            repaired_s.append(round(time.monotonic() - began, 1))
    return figures | {"repaired_s": repaired_s}
