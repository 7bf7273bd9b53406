"""Open bugs of disks, credentials and the page."""
# Selenium has few annotations.
# mypy: allow-untyped-calls

import contextlib
import itertools
import re
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from browser import sees, text_of
from local_cluster import BINARY, Cluster, job_path, make_credentials, wait_for
from scripted_peer import ScriptedPeer, report
from selenium import webdriver
from test_cells import LOAD
from test_open_drills import open_bug
from test_open_stores import await_healthy, is_healthy
from test_pins import SMALL_JOB
from test_renewal import credentials

pytestmark = pytest.mark.soak


@open_bug(1868)
def test_the_page_gives_a_limit_as_it_was_set(page: webdriver.Chrome) -> None:
    latency = {"name": "latency", "limit": 1.25, "value": 3.5, "met": False, "breached_s": 12}
    with ScriptedPeer() as peer:
        peer.latest = report({"kind": "none", "text": "Nothing stands out.", "advice": ""}) | {"objectives": [latency]}
        page.get(peer.url)
        sees(page, "#verdict", "Breached for 12 s")
        assert "1.25 s" in text_of(page, "#verdict")


@open_bug(1868)
def test_a_breach_with_no_culprit_is_not_said_to_need_no_fix(cluster: Cluster) -> None:
    cluster.environment["HOLDUP_OBJECTIVES"] = "throughput=1e9,for=3s"
    cluster.start("synth", "--job", "j", *LOAD)
    said = wait_for(lambda: "BREACHED" in (text := cluster.run("why").stdout) and text or None, "the breach")
    assert "nothing to fix" not in said


@open_bug(2087)
def test_a_peer_that_has_lost_its_reports_is_not_healthy(cluster: Cluster) -> None:
    cluster.play("--job", "j", *LOAD, "--duration=3s")
    cluster.wait_for_report("j", lambda report: report["workers"][0].get("ended"))
    await_healthy(cluster)
    shutil.rmtree(cluster.peers[0].directory / "reports")
    with contextlib.suppress(TimeoutError):
        wait_for(lambda: not is_healthy(cluster), "the loss to be noticed", 20)
    assert not is_healthy(cluster)


@open_bug(2111)
def test_a_revoked_tokens_stream_ends(tmp_path: Path) -> None:
    keys = make_credentials(tmp_path / "keys")
    with Cluster(tmp_path / "cluster", credentials=keys) as cluster:
        peer = cluster.peers[0]
        cluster.start("synth", "--job", "j", *LOAD)
        cluster.wait_for_report("j")
        stream = peer.events(job_path("j", "stream"))
        for _ in range(3):
            credentials(keys, "--rotate", "tokens").check_returncode()
            time.sleep(3)
        wait_for(lambda: peer.get("/api/v1/jobs").status == 401, "the old token to be refused")
        revoked = time.time()
        assert not any(each.get("window", 0) > revoked + 5 for each in itertools.islice(stream, 100))


@open_bug(2091)
def test_a_peer_restarts_with_the_certificate_that_it_kept(tmp_path: Path) -> None:
    keys = make_credentials(tmp_path / "keys")
    with Cluster(tmp_path / "cluster", credentials=keys) as cluster:
        shutil.copy(make_credentials(tmp_path / "other") / "peer/peer.key", keys / "peer")
        peer = cluster.peers[0]
        peer.restart()
        assert peer.restarted
        process = peer.restarted
        wait_for(lambda: process.poll() is not None or peer.get("/readyz").status == 200, "its start or its end")
        assert process.poll() is None


@open_bug(2092)
def test_incidents_lists_a_breach_that_has_no_finding(cluster: Cluster) -> None:
    cluster.environment["HOLDUP_OBJECTIVES"] = "throughput=1e9,for=3s"
    cluster.start("synth", "--job", "j", *SMALL_JOB)
    cluster.wait_for_report("j", lambda one: any(each.get("breached_s", 0) > 15 for each in one.get("objectives", [])))
    listing = cluster.run("incidents", "--json")
    listing.check_returncode()
    assert listing.stdout


@open_bug(1338)
def test_the_library_asks_for_no_newer_system_than_rhel_9() -> None:
    symbols = subprocess.check_output(["objdump", "-T", BINARY.parent / "libholdup.so.0"], text=True)
    newest = {"GLIBC_2": 34, "GLIBCXX_3.4": 29}
    needed = re.findall(r"(GLIBC_2|GLIBCXX_3\.4)\.(\d+)", symbols)
    assert {f"{name}.{minor}" for name, minor in needed if int(minor) > newest[name]} == set()
