"""The quick scenarios, held to the promised ten seconds and not to their tighter limits. run_faults.py plays all."""

import errno
import json
import subprocess
import sys
from pathlib import Path

import pytest
from local_cluster import BINARY, Cluster
from run_faults import play_apart, why_skipped
from scenario import PROMPT, SCENARIOS
from testbed import shimmed, write_shim

HERE = Path(__file__).parent


@pytest.mark.parametrize("name", [name for name, scenario in SCENARIOS.items() if scenario.quick])
def test_the_promises_hold(name: str, tmp_path: Path) -> None:
    if reason := why_skipped(name):
        pytest.skip(reason)
    result = play_apart(name, tmp_path / name, seed=1, timed=False)
    assert not result["failures"], "\n".join([*result["failures"], f"see {tmp_path / name}"])
    if SCENARIOS[name].expect.within_s <= PROMPT.within_s:
        assert result["worst_delay_s"] <= PROMPT.within_s


def test_recordings_made_apart_on_wrong_clocks_are_checked_together(tmp_path: Path) -> None:
    def record(only: str, clock_offset_ms: int) -> subprocess.Popen[bytes]:
        write_shim(shim := tmp_path / f"{only}.shim", clock_offset_ms=clock_offset_ms)
        options = [f"--cluster={cluster.address}", f"--only={only}", f"--out={tmp_path / 'run' / only}", "--seconds=6"]
        return subprocess.Popen([*shimmed(shim), sys.executable, HERE / "record.py", *options])

    def check(directory: Path) -> subprocess.CompletedProcess[str]:
        return subprocess.run([sys.executable, HERE / "check.py", directory], capture_output=True, text=True)

    with Cluster(tmp_path / "cluster") as cluster:
        recorders = [record("0-2", 112), record("3-7", -250)]
        assert [recorder.wait() for recorder in recorders] == [0, 0]
    whole, part = check(tmp_path / "run"), check(tmp_path / "run" / "0-2")
    assert whole.returncode == 0, whole.stdout
    figures = json.loads(whole.stdout.splitlines()[0])["faults"]
    least_ms, most_ms = figures["cluster_ahead_ms"]
    assert figures["reports"] >= 5 and least_ms < -100 and most_ms > 240
    assert part.returncode == 1 and "invented" in part.stdout


def test_an_output_that_cannot_be_synced_leaves_the_earlier_one(tmp_path: Path) -> None:
    def analyze(sync_errno: int) -> int:
        write_shim(shim := tmp_path / "shim", sync_errno=sync_errno)
        trace = HERE.parent / "data/examples/ping-pong.jsonl"
        return subprocess.run(
            [*shimmed(shim), BINARY, "analyze", trace, "--html", page], capture_output=True
        ).returncode

    page = tmp_path / "page.html"
    assert analyze(0) == 0
    earlier = page.stat().st_ino, page.read_bytes()
    assert analyze(errno.EIO) != 0
    assert (page.stat().st_ino, page.read_bytes()) == earlier
