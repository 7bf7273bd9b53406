"""What a cluster of each release stored opens whole. test_upgrade.py does more with the releases' own programs."""

import json
import subprocess
import time
from pathlib import Path

import pytest
from local_cluster import BINARY, Cluster, Peer, wait_for
from stored_releases import SAMPLES, served
from test_failures import acknowledged, assert_whole_chain, reports_holding, start_job
from test_upgrade import RELEASES, directory_version, wait_healthy
from test_version import version_of
from testbed import shimmed, write_shim


def contents(files: dict[str, bytes]) -> dict[str, bytes]:
    """A bundle's bytes change with its format, so its events stand for it."""
    export = [str(BINARY), "export", "--trace=-", "--format=jsonl", "--out=-"]
    return {
        name: subprocess.check_output(export, input=data) if name.endswith(".bundle") else data
        for name, data in files.items()
    }


def reported(peer: Peer) -> int:
    return sum(int(report["events"]) for report in peer.reports("live"))


@pytest.mark.parametrize("release", RELEASES)
def test_it_opens_after_a_power_cut_and_outlives_a_lost_disk(
    release: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    facts = json.loads((SAMPLES / f"{release}.json").read_text())
    subprocess.run(["tar", "-xmf", SAMPLES / f"{release}.tar.xz", "-C", tmp_path], check=True)
    before = contents({path.name: path.read_bytes() for path in (tmp_path / "served").iterdir()})
    published = before.pop("live.jsonl").splitlines()
    assert published and len(before) > 2
    known = max(map(directory_version, (tmp_path / "cluster").iterdir()))

    # The peers' clocks go on from the power cut, or the reports would have aged out.
    write_shim(tmp_path / "shim", clock_offset_ms=int(1000 * (facts["killed_at"] + 5 - time.time())))
    for setting in shimmed(tmp_path / "shim")[1:]:
        monkeypatch.setenv(*setting.split("=", 1))
    with Cluster(tmp_path / "cluster", port=facts["port"]) as cluster:
        first = cluster.peers[0]
        wait_healthy(cluster)
        wait_for(
            lambda: reported(first) >= int(facts["live"]["acknowledged"]), "every acknowledged event to be reported"
        )
        assert reported(first) <= facts["live"]["recorded"]
        assert first.report_lines("live")[: len(published)] == published
        for peer in cluster.peers:
            assert contents(served(peer)) == before
            assert directory_version(peer.directory) > known, "that release would not refuse the upgraded directory"
        assert_whole_chain(reports_holding(first, "new", acknowledged(start_job(cluster, "new", 2))))

        first.restart(wipe=True)
        wait_healthy(cluster)
        cluster.peers[1].kill()
        assert contents(served(first)) == before


@pytest.mark.parametrize("release", RELEASES)
def test_the_version_is_later(release: str) -> None:
    released = json.loads((SAMPLES / f"{release}.json").read_text())["version"]
    assert version_of(BINARY) > [int(part) for part in released.split(".")]
