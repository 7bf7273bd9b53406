"""The commands that read a cluster, and what its HTTP port gives away."""

import base64
import json
import os
import pty
import select
import subprocess
import termios
import time
from pathlib import Path

import pytest
from local_cluster import BINARY, ROOT, Cluster, Json, free_ports, make_credentials, wait_for

SMALL_JOB = ("--virtual", "--seed=1", "--workers", 8, "--rate", 5000)
ODD_NAME = 'a/b "c" \x1b[2J'

pytestmark = pytest.mark.xdist_group("commands")


@pytest.fixture(scope="module")
def onset(shared_cluster: Cluster) -> Json:
    """The first finding of the job "slow", once confirmed. Beside it are a healthy job, and one that has ended."""
    shared_cluster.start("synth", "--job", "slow", *SMALL_JOB, "--fault", "straggler:worker=5,factor=4,at=5s")
    shared_cluster.start("synth", "--job", ODD_NAME, *SMALL_JOB)
    shared_cluster.start("synth", "--job", "brief", *SMALL_JOB, "--duration", "2s")
    shared_cluster.wait_for_report("brief", lambda report: all(worker.get("ended") for worker in report["workers"]))
    confirmed = shared_cluster.wait_for_report("slow", lambda report: report["verdict"].get("confirmed", False))
    wait_for(lambda: all(peer.reports("slow", confirmed["window"] + 1) for peer in shared_cluster.peers), "every peer")
    return shared_cluster.wait_for_report("slow", lambda report: report["verdict"]["kind"] == "slow_worker")


def test_why_exits_with_its_answer(shared_cluster: Cluster, onset: Json) -> None:
    def why(*options: object) -> tuple[int, str]:
        result = shared_cluster.run("why", *options)
        return result.returncode, result.stdout + result.stderr

    assert not onset["verdict"]["confirmed"] and "too early to tell" in onset["verdict"]["advice"]
    code, text = why("--job", "slow")
    assert code == 1 and text.startswith("Slow worker: worker 5 (enrich) in tm-1 on host-0; a restart may help\n")
    code, text = why("--job", ODD_NAME)
    assert code == 0 and 'a/b "c" \\x1b[2J' in text
    code, text = why("--job", "nope")
    assert code == 2 and "'brief', 'slow'" in text and "\x1b" not in text
    assert why()[0] == 2

    assert why("--job", "slow", "--last", "1h")[0] == 1
    assert why("--job", "slow", "--to", onset["window"] - 3)[0] == 0
    zoned = time.strftime("%Y-%m-%dT%H:%M:%S+02:00", time.gmtime(onset["window"] + 7200))
    assert json.loads(why("--job", "slow", "--json", "--from", zoned, "--to", onset["start_ms"])[1]) == onset
    code, text = why("--job", "slow", "--to", "2020-01-01")
    assert code == 2 and "it has them from" in text
    assert why("--job", "slow", "--from", "yesterday")[0] == 2
    assert "is not a time" in why("--job", "slow", "--from", "2020-02-30")[1]

    wait_for(lambda: why("--job", "brief")[0] == 3, "the last report to grow old")
    wait_for(lambda: "is waiting for" not in why("--job", "brief")[1], "the job's end")
    assert why("--job", "brief")[1].startswith("Cannot tell: the last report of job 'brief' is")
    assert why("--job", "brief", "--last", "5s")[0] == 3


def test_incidents_and_status(shared_cluster: Cluster, onset: Json) -> None:
    incident = json.loads(shared_cluster.run("incidents", "--job", "slow", "--json").stdout)
    assert (incident["from"], incident["verdict"]["worker"], incident["ongoing"]) == (onset["window"], 5, True)
    text = shared_cluster.run("incidents").stdout
    assert "ongoing" in text and "Job 'brief' had no incident" in text and "\x1b" not in text
    text = shared_cluster.run("status").stdout
    assert text.startswith("Healthy") and "minutes retained" in text and "written a day" in text and "\x1b" not in text


def test_a_long_name_pads_no_other_row(cluster: Cluster) -> None:
    for name in ("n" * 200, "short"):
        cluster.start("synth", "--job", name, *SMALL_JOB)
        cluster.wait_for_report(name)
    (row,) = (line for line in cluster.run("status").stdout.splitlines() if line.startswith("short"))
    assert len(row) < 100


def test_top_fills_a_terminal_and_gives_it_back(shared_cluster: Cluster, onset: Json) -> None:
    keyboard, terminal = pty.openpty()
    modes, screen = termios.tcgetattr(terminal), b""

    def shows(words: bytes) -> bool:
        nonlocal screen
        while select.select([keyboard], [], [], 0)[0]:
            screen += os.read(keyboard, 65536)
        return words in screen

    for peer in shared_cluster.peers:  # the list of jobs can be a report behind
        wait_for(lambda: b"slow_worker" in peer.get("/api/v1/jobs").body, "the list of jobs to have the finding")
    environment = shared_cluster.environment | {"TERM": "xterm", "NO_COLOR": ""}
    top = subprocess.Popen([BINARY, "top"], stdin=terminal, stdout=terminal, env=environment)
    try:
        wait_for(lambda: shows(b"\x1b[1;31mSlow worker: worker 5"), "the job that is in trouble")
        os.write(keyboard, b"n")
        wait_for(lambda: shows(b"No culprit"), "the next job")
        os.write(keyboard, b"q")
        wait_for(lambda: shows(b"\x1b[?1049l"), "the old screen")
        assert top.wait() == 0 and termios.tcgetattr(terminal) == modes and b"\x1b[2J" not in screen
    finally:
        top.kill()
        os.close(keyboard)
        os.close(terminal)


@pytest.mark.parametrize(
    "line, offered",
    [("wh", ["why"]), ("why --j", ["--job", "--json"]), ("why --job s", ["slow"]), ("export --format p", ["perfetto"])],
)
def test_bash_completes(shared_cluster: Cluster, onset: Json, line: str, offered: list[str]) -> None:
    script = """source <("$0" completion bash); COMP_LINE="holdup $1" COMP_POINT=$((${#1} + 7))
                _holdup "$0" "${1##* }"; echo "${COMPREPLY[@]}" """
    command = ["bash", "-c", script, str(BINARY), line]
    assert subprocess.check_output(command, env=shared_cluster.environment, text=True).split() == offered


def test_promtool_accepts_the_metrics_and_the_rules(shared_cluster: Cluster, onset: Json) -> None:
    wait_for(lambda: b"worker 5" in shared_cluster.peers[0].get("/metrics").body, "the culprit's metric")
    metrics = shared_cluster.peers[0].get("/metrics").body
    subprocess.run(["promtool", "check", "metrics"], input=metrics, check=True)
    subprocess.run(["promtool", "test", "rules", ROOT / "deploy/prometheus/rules_test.yml"], check=True)


def test_follow_has_no_gap_or_repeat_as_peers_fail(cluster: Cluster, tmp_path: Path) -> None:
    followed = tmp_path / "followed"

    def goes_on() -> None:
        wanted = followed.read_bytes().count(b"\n") + 3
        wait_for(lambda: followed.read_bytes().count(b"\n") >= wanted, "more reports")

    with followed.open("w") as out:
        follower = cluster.start("reports", "--job", "late", "--follow", "--json", stdout=out)
    cluster.start("synth", "--job", "late", *SMALL_JOB)
    goes_on()
    cluster.peers[0].pause()
    goes_on()
    assert cluster.run("why").returncode == 0
    assert "Degraded: peer " + cluster.peers[0].address in cluster.run("status").stdout
    cluster.peers[0].resume()
    cluster.peers[0].wait_ready()
    cluster.peers[1].restart(wipe=True)
    goes_on()
    follower.kill()
    follower.wait()
    lines = followed.read_bytes().split(b"\n")[:-1]
    wait_for(lambda: cluster.peers[2].report_lines("late")[: len(lines)] == lines, "the same reports from a peer")


@pytest.mark.parametrize("command", ["why", "reports", "reports --follow", "incidents", "status", "top"])
def test_an_unreachable_cluster_is_a_clear_error(command: str) -> None:
    port = free_ports(2)
    result = subprocess.run([BINARY, *command.split(), f"--cluster=127.0.0.1:{port}"], capture_output=True, text=True)
    assert result.returncode == 2 and f"http://127.0.0.1:{port + 1}: cannot connect" in result.stderr


@pytest.mark.parametrize("arguments", [[], ["wy"]])
def test_without_a_command_it_lists_them(arguments: list[str]) -> None:
    result = subprocess.run([BINARY, *arguments], capture_output=True, text=True)
    assert result.returncode == 2 and "Say what is holding a job up" in result.stderr
    assert ("'wy' is not a command" in result.stderr) == bool(arguments)


def test_with_credentials_each_door_needs_its_token(tmp_path: Path) -> None:
    own, foreign = tmp_path / "own", tmp_path / "foreign"
    for directory in (own, foreign):
        make_credentials(directory)
    token = {role: (own / "peer" / f"{role}.token").read_text().strip() for role in ("reader", "source")}
    with Cluster(tmp_path / "cluster", credentials=own) as cluster:
        peer = cluster.peers[0]
        password = base64.b64encode(f"anyone:{token['reader']}".encode()).decode()
        for path in ("/", "/api/v1/jobs", "/api/v1/status", "/metrics"):
            assert peer.get(path, {}).status == 401
            assert peer.get(path, {"Authorization": f"Bearer {token['source']}"}).status == 401
            assert peer.get(path, {"Authorization": f"Bearer {token['reader']}"}).status == 200
            assert peer.get(path, {"Authorization": f"Basic {password}"}).status == 200
        assert peer.get("/readyz", {}).status == 200

        assert cluster.run("status", "--credentials", own / "reader").returncode == 0
        assert "reader token" in cluster.run("status", "--credentials", own / "job").stderr
        assert "not from this authority" in cluster.run("status", "--credentials", foreign / "reader").stderr
        assert "peer token" in cluster.run("admin", "remove", peer.address, "--credentials", own / "reader").stderr
        assert "peer token" not in cluster.run("admin", "remove", peer.address).stderr
        del cluster.environment["HOLDUP_CREDENTIALS"]
        assert "needs --credentials" in cluster.run("status").stderr
