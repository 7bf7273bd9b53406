"""Commands that read say what they leave out, and outlast what the manual says they do."""

import gzip
import json
import re
import subprocess
import time
from pathlib import Path

import pytest
from local_cluster import BINARY, ROOT, Cluster, Json, make_credentials, wait_for
from scripted_peer import JOB, NOW, ScriptedPeer, report

TINY_JOB = ("--job=j", "--virtual", "--seed=1", "--workers=2", "--rate=500")


def test_reports_that_have_aged_out_are_never_skipped_in_silence(tmp_path: Path) -> None:
    with Cluster(tmp_path / "cluster", options=["--report-bytes=64KB"]) as cluster:
        cluster.start("synth", "--job=j", "--virtual", "--seed=1", "--workers=40", "--rate=500")
        first = cluster.wait_for_report("j")["window"]
        wait_for(
            lambda: all(first + 3 < (p.reports("j") or [{"window": 0}])[0]["window"] for p in cluster.peers), "age"
        )
        last = cluster.reports("j")[-1]["window"]

        for to in (first + 1, last):
            done = cluster.run("reports", "--follow", "--from", first, "--to", to)
            assert (done.returncode, done.stdout) == (2, "") and re.search("aged out|it has them from", done.stderr)
        done = cluster.run("reports", "--from", first)
        assert done.returncode == 2 and done.stdout and "aged out" in done.stderr
        done = cluster.run("reports", "--last=1h")
        assert done.returncode == 0 and done.stdout and "aged out" in done.stderr


def test_a_follower_outlasts_an_outage_before_the_first_job(cluster: Cluster) -> None:
    follower = cluster.start("reports", "--follow", "--json", stdout=subprocess.PIPE)
    time.sleep(2)
    for peer in cluster.peers:
        peer.kill()
    time.sleep(8)
    for peer in cluster.peers:
        peer.restart()
    cluster.start("synth", *TINY_JOB)
    assert follower.stdout and json.loads(follower.stdout.readline() or "{}").get("job") == "j"


def test_readers_and_peers_work_while_the_reader_token_changes(tmp_path: Path) -> None:
    credentials = make_credentials(tmp_path / "credentials")
    with Cluster(tmp_path / "cluster", credentials=credentials) as cluster:
        cluster.start("synth", *TINY_JOB)
        cluster.wait_for_report("j")
        for role in ("peer", "reader"):
            (credentials / role / "reader.token").write_text("a-new-reader-token-0123456789\n")
        cluster.peers[2].restart()
        ask = ("status", "--credentials", credentials / "reader")
        wait_for(lambda: cluster.run(*ask).stdout.startswith("Healthy"), "the one peer with the new token to answer")


def test_an_export_finds_a_forgotten_jobs_pin_and_notices_an_answer_that_ends_early(tmp_path: Path) -> None:
    whole = (ROOT / "tests/data/formats/version-1.bundle").read_bytes()
    with ScriptedPeer() as peer:
        for job, answers in (("forgotten", [whole]), (JOB, [whole[: len(whole) // 2], whole])):
            peer.bundles = answers
            command = [str(BINARY), "export", "--cluster", peer.url, "--job", job, "--out", "-"]
            assert subprocess.check_output(command) == whole


def test_an_export_tells_a_hole_from_events_that_have_aged_out() -> None:
    with ScriptedPeer() as peer:
        for floor, words in ((None, b"are missing"), (NOW - 12, b"have aged out")):
            peer.bundles = [(ROOT / "tests/data/formats/version-1.bundle").read_bytes()]
            peer.status["jobs"] = [{"job": JOB, "floor": floor}]
            command = [str(BINARY), "export", "--cluster", peer.url, f"--from={NOW - 100}", "--out", "-"]
            assert words in subprocess.run(command, capture_output=True).stderr


def test_an_export_that_a_pin_stands_in_for_says_aged_out_only_below_the_floor() -> None:
    with ScriptedPeer() as peer:
        peer.job |= {"first": NOW - 9, "last": NOW + 40}
        for floor, words in ((None, b"are missing"), (NOW + 20, b"have aged out")):
            peer.bundles = [(ROOT / "tests/data/formats/version-1.bundle").read_bytes()]
            peer.status["jobs"] = [{"job": JOB, "floor": floor}]
            command = [str(BINARY), "export", "--cluster", peer.url, f"--from={NOW - 9}", f"--to={NOW + 40}", "--out=-"]
            assert words in subprocess.run(command, capture_output=True).stderr.splitlines()[1]


def test_a_job_whose_reports_have_all_aged_out_is_not_an_empty_one() -> None:
    with ScriptedPeer() as peer:
        peer.job |= {"running": False, "fresh": False, "first": None, "last": None, "aged_out": True}
        for command, code in (("reports", 2), ("incidents", 2), ("why", 3)):
            done = subprocess.run(
                [BINARY, command, "--cluster", peer.url, "--job", JOB], capture_output=True, text=True
            )
            assert done.returncode == code and "have aged out" in done.stdout + done.stderr


def test_the_last_seconds_of_a_job_whose_reports_come_late_are_its_newest_reports(
    cluster: Cluster, tmp_path: Path
) -> None:
    cluster.start("synth", *TINY_JOB, "--delay=4s")
    first = cluster.wait_for_report("j")["window"]
    newest = cluster.wait_for_report("j", lambda one: one["window"] > first + 1)["window"]

    done = cluster.run("reports", "--last=2s", "--json")
    windows = [json.loads(line)["window"] for line in done.stdout.splitlines()]
    assert done.returncode == 0 and len(windows) == 2 and windows[-1] >= newest, done.stderr
    for command in (("incidents", "--job=j"), ("export", "--out", tmp_path / "j.bundle")):
        done = cluster.run(*command, "--last=2s")
        assert done.returncode == 0, done.stderr


def test_a_peer_that_has_lost_the_ledger_vouches_only_for_the_reports_that_it_has(cluster: Cluster) -> None:
    alone, *others = cluster.peers
    cluster.play(*TINY_JOB, "--duration=4s")
    wait_for(lambda: [job["running"] for job in alone.get("/api/v1/jobs").json()["jobs"]] == [False], "the job's end")
    clear = next(one["window"] for one in alone.reports("j") if one["verdict"]["kind"] == "none")
    for peer in others:
        peer.kill()
    wait_for(lambda: alone.get("/readyz").status == 503, "the peer to miss the ledger")

    for command, code in (("why", 3), ("incidents", 2), ("reports", 2)):
        done = cluster.run(command, "--from", clear)
        assert done.returncode == code and "not ready" in done.stderr, done
        done = cluster.run(command, "--from", clear, "--to", clear)
        assert (done.returncode, done.stderr) == (0, ""), done


def test_incidents_as_json_tells_of_overdue_reports_and_of_a_job_that_aged_out_in_its_range() -> None:
    with ScriptedPeer() as peer:

        def incidents(*options: str) -> subprocess.CompletedProcess[str]:
            command = [str(BINARY), "incidents", "--json", "--cluster", peer.url, *options]
            return subprocess.run(command, capture_output=True, text=True)

        peer.job |= {"overdue": True, "waiting_for": "the peers"}
        assert "waiting for the peers" in incidents().stderr
        gone = {"running": False, "fresh": False, "first": None, "last": None}
        peer.job |= gone | {"aged_out": True, "aged_out_through": NOW - 100}
        assert [incidents("--from", str(NOW - ago)).returncode for ago in (100, 99)] == [2, 0]


def test_a_range_with_minutes_that_the_cluster_missed_gets_no_all_clear() -> None:
    with ScriptedPeer() as peer:
        peer.latest = report({"kind": "none", "text": "No culprit."})
        totals = {"from": NOW - 900, "to": NOW - 1, "window": NOW - 1, "reports": 800}
        peer.status = {"buckets": [totals], "unreported": "some windows have no report"}
        for command, code in (("why", 3), ("incidents", 2)):
            arguments = [str(BINARY), command, "--cluster", peer.url, "--from", str(NOW - 900)]
            done = subprocess.run(arguments, capture_output=True, text=True)
            assert done.returncode == code and "some windows have no report" in done.stdout + done.stderr, done


@pytest.mark.parametrize(
    "timeline, job, said",
    [
        ({"down": "it was down after a failure"}, {}, "it was down after a failure"),
        ({}, {"running": False, "last": NOW - 30, "refused": "Its token is refused."}, "Its token is refused."),
    ],
    ids=["down", "refused"],
)
def test_a_range_in_which_the_job_was_down_or_unwatched_gets_no_all_clear(timeline: Json, job: Json, said: str) -> None:
    with ScriptedPeer() as peer:
        peer.latest = report({"kind": "none", "text": "No culprit."})
        peer.status = {"buckets": [{"from": NOW - 40, "to": NOW - 30, "window": NOW - 30, "reports": 11}]} | timeline
        peer.job |= job
        done = subprocess.run([BINARY, "why", "--cluster", peer.url, "--last=60s"], capture_output=True, text=True)
        assert done.returncode == 3 and said in done.stdout, done


def test_reports_fails_for_a_job_whose_cell_is_lost() -> None:
    with ScriptedPeer() as peer:
        peer.job |= {"unavailable": True, "cell": 2, "running": False, "first": None, "last": None}
        done = subprocess.run([BINARY, "reports", "--cluster", peer.url, "--job", JOB], capture_output=True, text=True)
        assert done.returncode == 2 and "cell 2" in done.stderr, done


def test_workers_gives_the_second_that_was_asked_for_from_a_whole_pin() -> None:
    pin = gzip.decompress((ROOT / "tests/data/traces/synth-hot-key/trace.bundle.gz").read_bytes())
    lines = subprocess.check_output([BINARY, "analyze", "-", "--json"], input=pin).splitlines()
    wanted = json.loads(lines[3])
    with ScriptedPeer() as peer:
        peer.latest["focus"] = {"of": len(wanted["workers"])}
        peer.bundles = [pin]
        rows = subprocess.check_output([BINARY, "workers", "--cluster", peer.url, f"--at={wanted['window']}", "--json"])
    assert list(map(json.loads, rows.splitlines())) == wanted["workers"]


def test_reports_tells_of_minutes_that_the_cluster_missed() -> None:
    with ScriptedPeer() as peer:

        def reports(*options: str) -> subprocess.CompletedProcess[str]:
            arguments = [str(BINARY), "reports", "--json", "--cluster", peer.url, *options]
            return subprocess.run(arguments, capture_output=True, text=True)

        peer.streamed = [NOW - 1000, NOW - 1]
        assert reports().returncode == 0, "the job did not run in between"
        peer.status["unreported"] = "some windows have no report"
        for peer.streamed, options in (
            ([NOW - 1000, NOW - 1], ()),
            ([NOW - 1000, NOW - 1], ("--follow",)),
            ([NOW - 1], ("--from", str(NOW - 500))),
            ([NOW - 1000], ("--from", str(NOW - 1000), "--to", str(NOW - 500))),
        ):
            done = reports(*options)
            assert done.returncode == 2 and "some windows have no report" in done.stderr, done
            assert len(done.stdout.splitlines()) == len(peer.streamed)


def test_top_names_a_job_that_crashed_for_as_long_as_it_pages() -> None:
    with ScriptedPeer() as peer:
        peer.latest = report({"kind": "none", "text": "No culprit."})
        peer.job["job"] = "runs"
        for ago, is_named in ((100, True), (700, False)):
            crashed = {
                "running": False,
                "fresh": False,
                "last": NOW - ago,
                "silent": True,
                "last_heard": NOW - ago - 60,
            }
            peer.other_jobs = [peer.job | crashed | {"job": "crashed"}]
            assert ("crashed" in subprocess.check_output([BINARY, "top", "--cluster", peer.url], text=True)) == is_named
