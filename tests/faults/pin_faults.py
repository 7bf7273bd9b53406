"""Scenarios on pinned incidents. Synthetic jobs with faults run beside the recorded one."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from history import Json
from local_cluster import BINARY, job_path
from scenario import PROMPT, UNNOTICED, scenario
from source_faults import load_with
from testbed import FOUNDERS, Bed, Setup, repeating

INCIDENT_BYTES = 1536 << 10  # three pins
INCIDENTS, EVERY_S = 9, 9


def holdup(
    bed: Bed, *arguments: object, given: bytes = b"", program: Path = BINARY
) -> subprocess.CompletedProcess[bytes]:
    return subprocess.run(
        [str(program), *map(str, arguments)],
        env=bed.recorder.environment,
        input=given,
        capture_output=True,
    )


def play_incidents(bed: Bed, job: str, count: int) -> None:
    starts = [4 + EVERY_S * index for index in range(count)]
    faults = [f"--fault=straggler:worker={at % 8},factor=4,at={at}s,until={at + 4}s" for at in starts]
    holdup(
        bed,
        "synth",
        f"--job={job}",
        "--virtual",
        "--workers=8",
        "--rate=20000",
        f"--duration={starts[-1] + 8}s",
        *faults,
        program=bed.recorder.program,
    )


def onsets_of(bed: Bed, job: str, count: int) -> list[int]:
    onsets = sorted(
        json.loads(line)["from"] for line in holdup(bed, "incidents", f"--job={job}", "--json").stdout.splitlines()
    )
    assert len(onsets) == count, f"{job} had {len(onsets)} incidents"
    return onsets


def run_with_incidents(bed: Bed, job: str, count: int) -> list[int]:
    """Returns the first window of each."""
    play_incidents(bed, job, count)
    bed.go_on()
    return onsets_of(bed, job, count)


def is_kept(bed: Bed, job: str, window: int) -> bool:
    """Whether the window replays as it was served. If not, the export must say that it has aged out."""
    export = holdup(bed, "export", f"--job={job}", f"--from={window}", f"--to={window}", "--out=-")
    if export.returncode:
        assert b"aged out" in export.stderr, export.stderr.decode()
        return False
    served = holdup(bed, "reports", f"--job={job}", f"--from={window}", f"--to={window}", "--json").stdout
    replay = holdup(bed, "replay", "--json", "-", given=export.stdout)
    assert served and served in replay.stdout and not replay.returncode, f"window {window} of {job} replays differently"
    return True


def outlive_filler(bed: Bed, filler_s: int) -> Json:
    used = [0]

    def measure() -> None:
        used.extend(peer.get("/api/v1/status").json()["incidents"]["bytes"] for peer in bed.peers)

    with repeating(measure, 0.2):
        (rare,) = run_with_incidents(bed, "rare", 1)
        onsets = run_with_incidents(bed, "flapping", INCIDENTS)
    # They give each peer 0.77 MB a second, and must fill the whole of --segment-bytes. A larger job of another name
    # would give up its own events first.
    fill = ("synth", "--virtual", "--workers=8", "--rate=30000", f"--duration={filler_s}s")
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda job: holdup(bed, *fill, f"--job={job}"), ("rare", "flapping")))
    assert not is_kept(bed, "flapping", onsets[-1] + 5) and not is_kept(
        bed, "rare", rare + 5
    ), "events have not aged out"

    kept = [is_kept(bed, "flapping", onset) for onset in onsets]
    assert max(used) <= INCIDENT_BYTES, f"pins took {max(used)} bytes"
    assert not kept[0] and kept[-1], f"the oldest must go and the newest stay, but these are kept: {kept}"
    for victim in FOUNDERS:
        bed.kill(victim)
        assert is_kept(bed, "rare", rare) and is_kept(bed, "flapping", onsets[-1]), f"a pin went with peer {victim}"
        bed.start(victim)
        bed.wait_ready()
    keeper = next(n for n in FOUNDERS if bed.peers[n].get(job_path("rare", "pins?local=1")).json()["pins"])
    bed.wipe(keeper)
    bed.start(keeper)
    bed.wait_ready()
    assert is_kept(bed, "rare", rare), "a pin went with one disk"
    return {"pinned_bytes": max(used), "kept": kept}


AGING = replace(UNNOTICED, events_age_out=True)
SMALL = Setup(options=["--segment-bytes=32MB", f"--incident-bytes={INCIDENT_BYTES}"])


@scenario(AGING, SMALL)
def pins_keep_to_their_quota_and_outlive_any_peer(bed: Bed) -> Json:
    return outlive_filler(bed, 45)


@scenario(AGING, SMALL)
def pins_outlive_a_shorter_filler(bed: Bed) -> Json:
    return outlive_filler(bed, 35)


@scenario(
    replace(PROMPT, events_age_out=True),
    Setup(options=["--segment-bytes=400MB"], hosts=True),
    load_with(paced={"delay_s": 4}),
)
def pin_outlives_a_large_job_while_reports_are_late(bed: Bed) -> None:
    """Pins may wait for late reports. The job then starts again far larger, and one log holds all of its quiet time."""
    bed.go_on(16)
    play_incidents(bed, "rare", 1)
    holdup(bed, "synth", "--job=rare", "--virtual", "--workers=96", "--rate=150000", "--duration=30s")
    (onset,) = onsets_of(bed, "rare", 1)
    assert not is_kept(bed, "rare", onset + 5), "raw events have not aged out"
    assert is_kept(bed, "rare", onset), "the incident was not pinned"
