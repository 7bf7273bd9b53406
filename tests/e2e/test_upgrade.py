"""What a cluster of each earlier release stored opens whole, and programs of two releases do not mix."""

import json
import signal
import subprocess
import time
from pathlib import Path

import pytest
from local_cluster import BINARY, ROOT, Cluster, Json, Peer, job_path, wait_for
from test_failures import acknowledged, assert_whole_chain, reports_holding, start_job

pytestmark = pytest.mark.soak

BUILD_PREVIOUS = ROOT / "scripts/build-previous"
RELEASES = subprocess.check_output([BUILD_PREVIOUS], text=True).split()
KNEW_NO_PROCESSES = ("12ef6d5", "5e0184b", "5d27c27")
STATED_NO_PROCESS_IDS = (*KNEW_NO_PROCESSES, "2a8abeb7")
HAD_NO_JOBS_PROTOCOL = (*STATED_NO_PROCESS_IDS, "91d9e291")
SMALL_JOB = ("--virtual", "--workers=6", "--rate=1000", "--json")


def program_of(release: str) -> Path:
    built = subprocess.run([BUILD_PREVIOUS, release], stdout=subprocess.PIPE, text=True)
    if built.returncode == 3:
        pytest.skip("impossible here: this clone does not have that release's commit")
    built.check_returncode()
    return Path(built.stdout.strip())


def switch(peer: Peer, binary: Path) -> None:
    peer.argv[0] = str(binary)
    peer.restart()


def wait_healthy(cluster: Cluster) -> None:
    def healthy() -> bool:
        replies = [peer.get("/api/v1/status") for peer in cluster.peers]
        return all(reply.status == 200 and not reply.json()["problems"] for reply in replies)

    wait_for(healthy, "Healthy")


def start_old_job(cluster: Cluster, old: Path, *options: str) -> "subprocess.Popen[str]":
    return cluster.start("synth", *options, stdout=subprocess.PIPE, binary=old)


def stop(job: "subprocess.Popen[str]") -> Json:
    """Returns its counts of events."""
    assert job.poll() is None, "the job did not run on"
    job.send_signal(signal.SIGINT)
    return dict(json.loads(job.communicate(timeout=120)[0])["events"])


def stored(peer: Peer, job: str, scratch: Path) -> list[object]:
    """A finished job's reports, all its events, and its pinned incidents."""

    def read(resource: str) -> bytes:
        reply = peer.get(job_path(job, resource))
        assert reply.status == 200, reply
        return reply.body

    def events(query: str) -> bytes:
        (bundle := scratch / "read.bundle").write_bytes(read(f"bundle?{query}"))
        return subprocess.check_output([BINARY, "export", "--trace", bundle, "--format=jsonl", "--out=-"])

    pins = [f"from={pin['from']}&to={pin['to']}" for pin in json.loads(read("pins"))["pins"]]
    return [read("reports"), events(""), {pin: events(pin) for pin in pins}]


def directory_version(directory: Path) -> int:
    """A peer refuses a directory whose version is later than its own."""
    return max(int(file.name.split("-")[1][1:]) for file in directory.glob("segments/segments-v*"))


def assert_refused_untouched(peer: Peer, old: Path) -> None:
    """Stops the peer, and tries an earlier release on its directory."""

    def files() -> dict[Path, tuple[int, int]]:
        kept = (path for path in peer.directory.rglob("*") if path.is_file() and "ledger" not in path.parts)
        return {path: (path.stat().st_size, path.stat().st_mtime_ns) for path in kept}

    peer.kill()
    before = files()
    refused = subprocess.run([old, *peer.argv[1:]], capture_output=True, text=True, timeout=30)
    assert refused.returncode != 0 and "in format version" in refused.stderr, refused.stderr
    assert files() == before


@pytest.mark.parametrize("release", RELEASES)
def test_what_a_release_stored_outlives_a_crash_an_upgrade_and_a_lost_disk(release: str, tmp_path: Path) -> None:
    old = program_of(release)
    with Cluster(tmp_path / "cluster", binary=old) as cluster:
        first = cluster.peers[0]
        live = start_old_job(cluster, old, "--job=live", "--virtual", "--workers=8", "--rate=5000", "--json")
        fault = "--fault=straggler:worker=3,factor=6,at=4s"
        past = start_old_job(cluster, old, "--job=past", *SMALL_JOB, "--duration=10s", fault)
        reports_holding(first, "past", acknowledged(past))
        wait_for(lambda: bool(first.get(job_path("past", "pins")).json()["pins"]), "the pin")
        before = stored(first, "past", tmp_path)
        published = first.report_lines("live")
        assert published

        for peer in cluster.peers:
            peer.kill()
        for peer in cluster.peers:
            switch(peer, BINARY)
        wait_healthy(cluster)
        counts = stop(live)

        def reported() -> int:
            return sum(int(report["events"]) for report in first.reports("live"))

        wait_for(lambda: reported() >= int(counts["acknowledged"]), "every acknowledged event to be reported")
        assert reported() <= counts["recorded"]
        assert first.report_lines("live")[: len(published)] == published
        assert stored(first, "past", tmp_path) == before

        relaunch = start_job(cluster, "live", 6, workers=4)
        events = acknowledged(relaunch)

        def relaunched() -> list[Json]:
            return [report for report in first.reports("live") if len(report["workers"]) == 4]

        wait_for(lambda: sum(int(report["events"]) for report in relaunched()) == events, "the relaunch's reports")
        reports = first.reports("live")
        # A run that is refused cannot say goodbye, and may be running on. Nothing else is missing once it is replaced.
        owed = 8 if release in HAD_NO_JOBS_PROTOCOL and release not in KNEW_NO_PROCESSES else 0
        old_run = [{"worker": worker, "reason": "refused", "replaced": True} for worker in range(owed)]
        last_heard = max(report["window"] for report in reports if len(report["workers"]) == 8 and report["events"])
        for window, report in enumerate(relaunched()[2:], relaunched()[2]["window"]):
            expiries = [earlier["window"] for earlier in reports if "expired" in earlier and earlier["window"] < window]
            # Where the old run stated its process's id, the relaunch proves that it has exited.
            assert not owed or release not in STATED_NO_PROCESS_IDS or all(each >= last_heard + 60 for each in expiries)
            missing = [] if expiries else old_run
            assert (report["window"], report["missing"], report["complete"]) == (window, missing, not missing)
            assert "given_up" not in report
        assert all(later["previous"] == earlier["digest"] for earlier, later in zip(reports, reports[1:]))
        assert not any(report["complete"] and report["events"] == 0 for report in reports[len(published) :])
        if owed:
            expiry = cluster.wait_for_report("live", lambda report: "expired" in report, 90)["window"]
            events += acknowledged(start_job(cluster, "live", 3, workers=4))
            wait_for(lambda: sum(int(report["events"]) for report in relaunched()) == events, "the last reports")
            assert_whole_chain([report for report in relaunched() if report["window"] > expiry])

        for peer in cluster.peers:
            assert_refused_untouched(peer, old)
        for peer in cluster.peers[1:]:
            peer.restart()
        first.restart(wipe=True)
        wait_healthy(cluster)
        cluster.peers[1].kill()
        assert stored(first, "past", tmp_path) == before


@pytest.mark.parametrize("release", [each for each in RELEASES if each not in HAD_NO_JOBS_PROTOCOL])
def test_a_job_runs_through_an_upgrade_and_loses_no_event(release: str, tmp_path: Path) -> None:
    old = program_of(release)
    with Cluster(tmp_path / "cluster", binary=old) as cluster:
        job = start_old_job(cluster, old, "--job=j", *SMALL_JOB)
        cluster.wait_for_report("j", lambda report: report["previous"])
        for peer in cluster.peers:
            peer.kill()
        for peer in cluster.peers:
            switch(peer, BINARY)
        upgraded = time.time()
        cluster.wait_for_report("j", lambda report: report["window"] > upgraded + 5)
        counts = stop(job)
        assert counts["acknowledged"] == counts["recorded"]
        assert_whole_chain(reports_holding(cluster.peers[0], "j", int(counts["recorded"])))


@pytest.mark.parametrize("release", HAD_NO_JOBS_PROTOCOL)
def test_an_old_library_is_told_what_to_do_and_its_job_runs_on(release: str, cluster: Cluster) -> None:
    job = start_old_job(cluster, program_of(release), "--job=old", "--workers=2", "--duration=4s", "--json")
    wait_for(lambda: "another release" in cluster.run("status").stdout, "the status to name the job's machine")
    summary = json.loads(job.communicate(timeout=120)[0])
    assert summary["events"]["recorded"] > 0 == summary["events"]["acknowledged"]
    assert "the cluster's own library or jar" in summary["problem"]


def test_peers_that_are_upgraded_in_turn_say_what_to_do_and_lose_nothing(tmp_path: Path) -> None:
    old = program_of(RELEASES[-1])
    with Cluster(tmp_path / "cluster", binary=old) as cluster:
        first, *others = cluster.peers
        reports_holding(first, "j", acknowledged(start_old_job(cluster, old, "--job=j", *SMALL_JOB, "--duration=3s")))
        before = stored(first, "j", tmp_path)
        switch(first, BINARY)
        wait_for(lambda: b"upgrade all peers together" in first.get("/api/v1/status").body, "the upgrade step")
        assert first.get("/readyz").status != 200
        for peer in others:
            switch(peer, BINARY)
        wait_healthy(cluster)
        assert stored(first, "j", tmp_path) == before

        switch(first, old)
        assert_whole_chain(reports_holding(others[0], "new", acknowledged(start_job(cluster, "new", 4))))
        assert first.get("/readyz").status != 200
        switch(first, BINARY)
        wait_healthy(cluster)
        assert stored(first, "j", tmp_path) == before
