"""What a user gets of raw events that have aged out."""

import contextlib
import http.client
import itertools
import json
import re
import shutil
import signal
import struct
import subprocess
import time
from collections import ChainMap
from collections.abc import Callable
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from local_cluster import BINARY, Cluster, Json, Peer, job_path, wait_for
from test_upgrade import program_of, switch, wait_healthy


def pins(peer: Peer, query: str = "") -> list[Json]:
    return list(peer.get(job_path("j", f"pins{query}")).json()["pins"])


def test_an_export_names_what_it_lacks_and_a_pin_outlives_either_keeper(tmp_path: Path) -> None:
    bundle = tmp_path / "out.bundle"

    def export(first: int, last: int) -> tuple[list[int], str]:
        """The windows that replay as they were served, and what the command said."""
        done = cluster.run("export", "--job=j", "--from", first, "--to", last, "--out", bundle)
        assert done.returncode == 0, done.stderr
        replay = cluster.run("replay", "--json", bundle)
        reports = [json.loads(line) for line in replay.stdout.splitlines()]
        assert replay.returncode == 0 and reports == cluster.reports("j", reports[0]["window"])[: len(reports)]
        return [report["window"] for report in reports], done.stderr

    with Cluster(tmp_path / "cluster", options=["--segment-bytes=16MB"]) as cluster:
        # The pin ends within 13 s, and a store holds about 12 s.
        job = ("--job=j", "--virtual", "--seed=1", "--workers=8", "--rate=80000", "--duration=36s")
        cluster.run("synth", *job, "--fault=straggler:worker=3,factor=4,at=3s,until=6s")
        (pin,) = wait_for(lambda: pins(cluster.peers[0]), "the pin")
        last = cluster.wait_for_report("j", lambda report: report["workers"][0].get("ended"))["window"]

        for first in (pin["to"] + 1, pin["from"]):
            windows, said = export(first, last)
            absent = sorted(set(range(first, last + 1)) - set(windows))
            assert absent, "nothing has aged out"
            assert "aged out" in said and {absent[0], absent[-1]} <= set(map(int, re.findall(r"\d{10}", said))), said

        keepers = [peer for peer in cluster.peers if pins(peer, "?local=1")]
        assert len(keepers) == 2
        for keeper in keepers:
            keeper.kill()
            assert export(pin["from"], pin["to"])[0] == list(range(pin["from"], pin["to"] + 1))
            keeper.restart()
            keeper.wait_ready()


def floor(cluster: Cluster, job: str) -> int:
    (state,) = (each for each in cluster.peers[0].get("/api/v1/status").json()["jobs"] if each["job"] == job)
    return int(state["floor"] or 0)


def read_slowly(cluster: Cluster, first: int, last: int, hurry: Callable[[], bool]) -> bytes:
    """Reads 160 kB a second, until it is time to hurry."""
    bundle = b""
    with contextlib.closing(http.client.HTTPConnection(urlsplit(cluster.peers[0].url).netloc)) as link:
        link.request("GET", job_path("j", f"bundle?from={first}&to={last}"))
        response = link.getresponse()
        assert response.status == 200, response.read()
        with contextlib.suppress(http.client.IncompleteRead, ConnectionError):
            while part := response.read(1 << 14):
                bundle += part
                time.sleep(0 if hurry() else 0.1)
    return bundle


def start_job(cluster: Cluster) -> int:
    """It gives each peer 1 MB a second. Returns its last window, once it has a horizon."""
    cluster.start("synth", "--job=j", "--virtual", "--workers=8", "--rate=113000")
    wait_for(lambda: len(cluster.peers[0].reports("j")) >= 13, "a horizon")
    return int(cluster.peers[0].reports("j")[-1]["window"])


def test_an_export_outlasts_a_slow_link(tmp_path: Path) -> None:
    with Cluster(tmp_path / "cluster", options=["--segment-bytes=32MB"]) as cluster:
        last = start_job(cluster)
        bundle = read_slowly(cluster, last - 2, last, lambda: floor(cluster, "j") > last + 6)
        assert subprocess.run([BINARY, "replay", "-"], input=bundle, capture_output=True).returncode == 0
        assert floor(cluster, "j") > last + 6, "new events did not overtake it"
        assert all(report["complete"] for report in cluster.reports("j")[1:]), "it cost new events their room"
        assert re.search(r"\bj .* last \d", cluster.run("status").stdout), "status does not show the floor"


def test_an_export_that_new_events_have_no_room_for_says_so(tmp_path: Path) -> None:
    with Cluster(tmp_path / "cluster", options=["--segment-bytes=20MB"]) as cluster:
        last = start_job(cluster)
        bundle = read_slowly(cluster, last - 2, last, lambda: floor(cluster, "j") > last + 6)
        assert subprocess.run([BINARY, "replay", "-"], input=bundle, capture_output=True).returncode != 0
        # It resumes from before the break, as the later windows may still be leased for a moment.
        rest = cluster.peers[0].get(job_path("j", f"bundle?from={last - 2}&to={last}&resume=1-{10 * (last - 12)}-1"))
        assert rest.status == 410 and b"new events needed its room" in rest.body and b"--segment-bytes" in rest.body
        assert all(report["complete"] for report in cluster.reports("j")[1:]), "it cost new events their room"


def test_a_job_that_floods_the_stores_leaves_another_its_history(tmp_path: Path) -> None:
    with Cluster(tmp_path / "cluster", options=["--segment-bytes=32MB"]) as cluster:
        cluster.start("synth", "--job=modest", "--virtual", "--workers=4", "--rate=1000")
        first = cluster.wait_for_report("modest")["window"]
        cluster.start("synth", "--job=flood", "--virtual", "--workers=24")
        began: int = cluster.wait_for_report("flood")["window"]
        wait_for(lambda: floor(cluster, "flood") > began + 8, "the flood's events to be retired", 90)
        done = cluster.run("export", "--job=modest", "--from", first, "--to", began + 8, "--out", tmp_path / "out")
        assert done.returncode == 0 and "aged out" not in done.stderr, done.stderr
        assert cluster.run("replay", tmp_path / "out").returncode == 0


def finished_logs(peer: Peer) -> dict[Path, list[int]]:
    """The slice of each segment in them, from indexes of format 1."""
    return {
        index.with_name(index.name.replace("index", "log")): [
            entry[0] for entry in struct.iter_unpack("<8xq32x", index.read_bytes()[16:])
        ]
        for index in peer.directory.glob("segments/segments-v*-index-*")
    }


@pytest.mark.soak
def test_full_stores_of_the_last_release_open_with_their_holes_and_get_second_copies(tmp_path: Path) -> None:
    def whole_windows() -> set[int]:
        """Those whose events the cluster gives, with their horizons."""
        windows = [report["window"] for report in cluster.peers[0].reports("j")]
        export = ("export", "--job=j", "--cluster", cluster.peers[0].url, "--out", tmp_path / "out")
        return {window for window in windows if not cluster.run(*export, "--from", window, "--to", window).returncode}

    def has_evicted(peer: Peer) -> bool:
        return min((int(log.name[-12:]) for log in peer.directory.glob("segments/*-log-*")), default=0) > 2

    def kill_all() -> None:
        for peer in cluster.peers:
            peer.kill()

    def start_all(binary: Path, room: int) -> None:
        """Each peer's budget is what it holds, and so many bytes more."""
        for peer in cluster.peers:
            held = sum(file.stat().st_size for file in peer.directory.glob("segments/*"))
            peer.argv[peer.argv.index("--segment-bytes") + 1] = str(held + room)
            switch(peer, binary)
        wait_healthy(cluster)

    def whole_for_the_old_release() -> set[int]:
        """It is asked about a copy, and has room to spare, or its own repairs would evict between the exports."""
        for peer in cluster.peers:
            shutil.copytree(peer.directory / "segments", tmp_path / peer.address)
        start_all(old, room=1 << 30)
        whole = whole_windows()
        kill_all()
        for peer in cluster.peers:
            shutil.rmtree(peer.directory / "segments")
            (tmp_path / peer.address).rename(peer.directory / "segments")
        return whole

    old = program_of("5d27c27")
    # A store holds 30 to 45 s, as sources send more third copies on busy cores. The hole and two horizons take 26 s.
    with Cluster(tmp_path / "cluster", options=["--segment-bytes=8MB", "--incident-bytes=0"], binary=old) as cluster:
        job = cluster.start("synth", "--job=j", "--virtual", "--workers=4", "--rate=25000", binary=old)
        wait_for(lambda: all(map(has_evicted, cluster.peers)), "full stores", 120)
        job.send_signal(signal.SIGINT)
        last = cluster.wait_for_report("j", lambda report: report["workers"][0].get("ended"))["window"]
        first, hole = cluster.reports("j")[0]["window"], last - 14
        kill_all()
        stores = [finished_logs(peer) for peer in cluster.peers]
        for log, slices in ChainMap(*stores).items():
            if 10 * hole in slices or 10 * first in slices:
                log.unlink()  # as that release did while an export held the older logs
        before = whole_for_the_old_release()
        assert first not in before and hole not in before and min(before) < hole < max(before), (hole, before)

        start_all(BINARY, room=0)
        kept = whole_windows()
        assert kept == {window for window in before if max(window - 10, first) >= floor(cluster, "j")}
        held = [sorted(itertools.chain(*logs.values())) for logs in stores]
        oldest_tenth = max(slices[len(slices) // 10] for slices in held) // 10
        assert floor(cluster, "j") <= oldest_tenth + 1, "more was retired than the second copies needed"
        assert min(kept) < hole
        cluster.peers[1].kill()
        assert whole_windows() == kept


def test_a_store_that_is_too_small_still_lets_reports_go_on(tmp_path: Path, live: bool) -> None:
    with Cluster(tmp_path / "cluster", options=["--segment-bytes=4MB"]) as cluster:
        cluster.start("synth", "--job=j", "--virtual", "--workers=8", "--rate=113000")
        cluster.wait_for_report("j")
        time.sleep(20)
        now = time.time()
        assert not live or now - cluster.reports("j")[-1]["window"] < 12
        cluster.wait_for_report("j", lambda report: report["window"] > now - 12)
