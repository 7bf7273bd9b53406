"""Rows of docs/reference/limits.md, as a user meets them: at the limit it works, and past it the cause is named."""

import contextlib
import http.client
import json
import subprocess
import urllib.parse
from collections.abc import Iterator
from pathlib import Path

import holdup
import pytest
from local_cluster import BINARY, Cluster, Json, Peer, job_path, wait_for

START_NS = 1_800_000_000 * 10**9


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with pytest.MonkeyPatch.context() as patch, Cluster(tmp_path_factory.mktemp("cluster")) as started:
        patch.setenv("HOLDUP_LIBRARY", str(BINARY.with_name("libholdup.so")))
        yield started


def run(*arguments: object, text: str = "", before: tuple[str, ...] = ()) -> subprocess.CompletedProcess[str]:
    command = [*before, str(BINARY), *map(str, arguments)]
    return subprocess.run(command, input=text, capture_output=True, text=True, timeout=60)


def assert_refused(done: subprocess.CompletedProcess[str], *causes: str) -> None:
    assert (done.returncode, done.stdout) == (2, ""), done.stderr
    assert all(cause in done.stderr for cause in causes), done.stderr


def counted(cluster: Cluster, job: str, events: int) -> list[Json]:
    """The job's reports, once they count exactly so many events."""
    wait_for(lambda: sum(int(report["events"]) for report in cluster.reports(job)) == events, f"the events of {job}")
    return cluster.reports(job)


@pytest.mark.parametrize(
    "name, run_name, workers",
    [("j" * 1025, "", 1), ("j", "r" * 1025, 1), ("j", "", 16385)],
    ids=["name", "run", "workers"],
)
def test_a_job_past_its_limits_does_not_open(cluster: Cluster, name: str, run_name: str, workers: int) -> None:
    with pytest.raises(ValueError, match="1024" if workers == 1 else "16384"):
        holdup.Job(name, workers, run=run_name, cluster=cluster.address)


def test_the_longest_names_are_kept_and_longer_ones_cut(cluster: Cluster) -> None:
    name = "é" * 512
    with holdup.Job(name, 1, run="r" * 1024, cluster=cluster.address) as job:
        job.worker(0, "€" * 342, "p" * 1024, "stray \udcff").run(job.op("o" * 1025), 1)
        assert job.close(flush_s=30).acknowledged == 1
    counted(cluster, name, 1)
    (worker,) = cluster.wait_for_report(name, lambda report: report["events"])["workers"]
    assert (worker["name"], worker["process"], worker["host"]) == ("€" * 341, "p" * 1024, "stray \ufffd")
    assert worker["op"] == "o" * 1024


@pytest.mark.parametrize("quiet", [False, True])
def test_operators_past_the_limit_are_told_of_once(
    cluster: Cluster, capfd: pytest.CaptureFixture[str], monkeypatch: pytest.MonkeyPatch, quiet: bool
) -> None:
    monkeypatch.setenv("HOLDUP_QUIET", str(int(quiet)))
    with holdup.Job("many names", 1, cluster=cluster.address) as job:
        for name in ["", *(f"op{number}" for number in range(4096)), "", "op7"]:
            job.op(name)
        assert "holdup:" not in capfd.readouterr().err
        assert job.op("too many") == job.op("and more") == holdup.NO_OP
        told = [line for line in capfd.readouterr().err.splitlines() if line.startswith("holdup:")]
    assert len(told) == (not quiet)
    assert all(part in line for line in told for part in ("'many names'", "4096", "'too many'"))


def test_operators_past_the_limit_lose_their_names_and_no_events(cluster: Cluster) -> None:
    with holdup.Job("operators", 1, cluster=cluster.address) as job:
        worker, ops = job.worker(0), [job.op(f"op{number}") for number in range(4100)]
        assert len(set(ops[:4096]) - {holdup.NO_OP}) == 4096 and set(ops[4096:]) == {holdup.NO_OP}
        assert job.op("op7") == ops[7]
        for op in ops:
            worker.run(op, 1)
        assert job.close(flush_s=30).acknowledged == 4100
    assert all(report["complete"] for report in counted(cluster, "operators", 4100))


def test_a_perfetto_export_past_the_limit_says_what_to_do(cluster: Cluster, tmp_path: Path) -> None:
    synth = cluster.run("synth", "--job=wide", "--virtual", "--workers=24", "--duration=2s", "--json")
    events = json.loads(synth.stdout)["events"]["acknowledged"]
    assert events > 5_000_000
    counted(cluster, "wide", events)
    export = ("export", "--job=wide", "--format=perfetto", "--out", tmp_path / "wide.json")
    assert_refused(cluster.run(*export), "--workers")
    assert not list(tmp_path.iterdir())
    piped = cluster.run(*export[:-1], "-")
    assert piped.returncode == 2 and not piped.stdout
    assert cluster.run(*export, "--workers=3").returncode == 0


def connect(peer: Peer, stack: contextlib.ExitStack, path: str) -> int:
    """Returns the status, or 0 for a closed connection. The connection stays open."""
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(peer.url).netloc, timeout=30)
    stack.callback(connection.close)
    try:
        connection.request("GET", path)
        return stack.enter_context(connection.getresponse()).status
    except ConnectionError:
        return 0


def test_streams_past_the_limit_get_429_and_commands_go_elsewhere(cluster: Cluster) -> None:
    with holdup.Job("followed", 1, cluster=cluster.address) as job:
        job.worker(0).output()
    counted(cluster, "followed", 1)
    peer = cluster.peers[0]
    with contextlib.ExitStack() as stack:
        statuses = [connect(peer, stack, job_path("followed", "stream")) for _ in range(130)]
        assert statuses == 128 * [200] + 2 * [429]
        assert peer.get("/readyz").status == 200 and cluster.reports("followed")
    wait_for(lambda: peer.reports("followed"), "the streams' places to be free")


def test_connections_past_the_limit_are_closed(cluster: Cluster) -> None:
    peer = cluster.peers[2]
    with contextlib.ExitStack() as stack:
        statuses = [connect(peer, stack, "/healthz") for _ in range(386)]
        assert statuses == 384 * [200] + 2 * [0]
    peer.wait_ready()


@pytest.mark.parametrize("length", [15, 513])
def test_a_token_of_the_wrong_length_is_named(tmp_path: Path, length: int) -> None:
    assert run("credentials", "localhost", "--out", tmp_path / "made").returncode == 0
    (token := tmp_path / "made" / "peer" / "reader.token").write_text("t" * length + "\n")
    assert_refused(run("up", "--dir", tmp_path / "up", "--credentials", token.parent), str(token), "16", "512")


@pytest.mark.parametrize("peers", [2, 51])
def test_up_refuses_too_few_or_too_many_peers(tmp_path: Path, peers: int) -> None:
    assert_refused(run("up", "--dir", tmp_path, "--peers", peers), "--peers", "50")
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize(
    "option, limit",
    [
        ("--rate=99", "100"),
        ("--rate=2000001", "2000000"),
        ("--fault=straggler:worker=0,factor=101", "100"),
        ("--fault=straggler:worker=0,factor=0.5", "100"),
        ("--backlog=61s", "60"),
        ("--between-halves=61s", "60"),
    ],
)
def test_synth_names_its_limits(cluster: Cluster, option: str, limit: str) -> None:
    assert_refused(cluster.run("synth", "--job=j", "--virtual", "--workers=4", "--duration=1s", option), limit)


def test_synth_refuses_more_real_workers_than_it_has_files_for(cluster: Cluster) -> None:
    synth = ("synth", "--job=j", "--workers=40", "--duration=1s", "--cluster", cluster.address)
    assert_refused(run(*synth, before=("prlimit", "--nofile=256")), "--virtual", "--only")


def trace(*events: tuple[int, str]) -> str:
    return "".join(json.dumps({"t": START_NS + ns, "worker": 0, "ev": "run", "op": op}) + "\n" for ns, op in events)


def test_a_trace_with_too_many_operators_is_refused_at_its_line() -> None:
    events = [(number, f"op{number}") for number in range(4097)]
    assert json.loads(run("analyze", "--json", "-", text=trace(*events[:-1])).stdout)["events"] == 4096
    assert_refused(run("analyze", "-", text=trace(*events)), ":4097:", "4096")


def test_a_trace_may_be_silent_for_about_an_hour() -> None:
    reports = run("analyze", "--json", "-", text=trace((0, "a"), (3599 * 10**9, "b"))).stdout.splitlines()
    assert len(reports) == 3600
    assert_refused(run("analyze", "-", text=trace((0, "a"), (3800 * 10**9, "b"))), "nothing happens for")
