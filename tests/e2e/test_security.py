"""Who can reach a cluster, and what it gives away. test_commands.py has the HTTP tokens, and test_up.py etcd's port."""

import json
import shutil
import stat
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from local_cluster import BINARY, ROOT, Cluster, free_ports, make_credentials, wait_for

pytestmark = pytest.mark.xdist_group("security")


@pytest.fixture(scope="module")
def directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """It has two sets of credentials, `own` and `foreign`."""
    made = tmp_path_factory.mktemp("security")
    for name in ("own", "foreign"):
        make_credentials(made / name)
    return made


@pytest.fixture(scope="module")
def guarded(directory: Path) -> Iterator[Cluster]:
    with Cluster(directory / "cluster", credentials=directory / "own") as cluster:
        yield cluster


def send_events(cluster: Cluster, job: str, credentials: Path | None) -> tuple[int, str]:
    """How many were acknowledged, and the library's reason for the rest."""
    environment = {"HOLDUP_CLUSTER": cluster.address} | (
        {"HOLDUP_CREDENTIALS": str(credentials)} if credentials else {}
    )
    command = [str(BINARY), "synth", "--virtual", "--json", "--workers=4", "--rate=1000", "--duration=2s", "--job", job]
    result = json.loads(subprocess.run(command, env=environment, capture_output=True).stdout)
    return result["events"]["acknowledged"], result["problem"]


@pytest.mark.parametrize(
    "authority, token, reason",
    [
        ("own", "foreign/job/source.token", "token is not this cluster's"),
        ("own", "own/reader/reader.token", "token is not this cluster's"),
        ("foreign", "own/job/source.token", "certificate verify failed"),
    ],
)
def test_a_job_with_a_wrong_credential_is_refused(
    guarded: Cluster, directory: Path, tmp_path: Path, authority: str, token: str, reason: str
) -> None:
    shutil.copy(directory / authority / "job/ca.pem", tmp_path)
    shutil.copy(directory / token, tmp_path / "source.token")
    acknowledged, problem = send_events(guarded, "stranger", tmp_path)
    assert acknowledged == 0 and reason in problem


def test_a_job_with_none_is_refused(guarded: Cluster) -> None:
    acknowledged, problem = send_events(guarded, "stranger", None)
    assert acknowledged == 0 and "credentials" in problem
    assert b"stranger" not in guarded.peers[0].get("/api/v1/jobs").body


@pytest.mark.parametrize(
    "credentials, told, seen",
    [
        ("", "needs credentials", "it has no credentials"),
        ("foreign/job", "certificate verify failed", "it does not trust this cluster's certificate"),
    ],
)
def test_a_refusal_shows_in_the_job_and_in_the_peer(
    guarded: Cluster, directory: Path, credentials: str, told: str, seen: str
) -> None:
    environment = {
        "PYTHONPATH": str(ROOT / "adapters/python"),
        "HOLDUP_LIBRARY": str(BINARY.parent / "libholdup.so.0"),
        "HOLDUP_CLUSTER": guarded.address,
        "HOLDUP_CREDENTIALS": credentials and str(directory / credentials),
    }
    command = [sys.executable, "-c", "import holdup; holdup.Job('unheard', 1).worker(0).output()"]
    said = subprocess.run(command, env=environment, capture_output=True, text=True, check=True).stderr
    assert (
        said.startswith("holdup: events of job 'unheard' are not delivered") and told in said and said.count("\n") == 1
    )
    assert subprocess.run(command, env=environment | {"HOLDUP_QUIET": "1"}, capture_output=True).stderr == b""

    refusal = f"a caller at 127.0.0.1, because {seen}"
    wait_for(lambda: f"Refused: {refusal}" in " ".join(guarded.run("status").stdout.split()), "status to tell")
    assert any(refusal in log.read_text() for log in guarded.directory.glob("*.log"))
    metrics = b"".join(peer.get("/metrics").body for peer in guarded.peers).decode().splitlines()
    assert sum(float(line.split()[1]) for line in metrics if line.startswith("holdup_credentials_refused_total")) > 0


def test_files_are_private_and_no_secret_is_in_them_or_in_a_command_line(guarded: Cluster, directory: Path) -> None:
    assert send_events(guarded, "welcome", directory / "own/job")[0] > 0
    guarded.wait_for_report("welcome")
    peer_files = directory / "own/peer"
    secrets = [path.read_bytes().strip() for path in peer_files.glob("*.token")]
    secrets.append((peer_files / "peer.key").read_bytes().splitlines()[1])

    pids = [str(peer.pid) for peer in guarded.peers]
    pids += [
        child
        for pid in pids
        for path in Path("/proc", pid).glob("task/*/children")
        for child in path.read_text().split()
    ]
    assert len(pids) == 6, "three peers, each with its etcd"
    shown = [Path("/proc", pid, name).read_bytes() for pid in pids for name in ("cmdline", "environ")]
    shown += [path.read_bytes() for path in guarded.directory.rglob("*.log")]
    shown += [guarded.peers[0].get(path).body for path in ("/metrics", "/api/v1/status")]
    assert not any(secret in text for secret in secrets for text in shown)

    written = [path for top in (directory / "own", guarded.directory) for path in top.rglob("*")]
    assert [path for path in written if path.lstat().st_mode & (stat.S_IRWXG | stat.S_IRWXO)] == []


def test_without_credentials_a_peer_stays_on_loopback(tmp_path: Path) -> None:
    port = free_ports(12)
    founders = ",".join(f"127.0.0.1:{port + offset}" for offset in (0, 4, 8))
    options = [f"--address=127.0.0.1:{port}", f"--founders={founders}", f"--dir={tmp_path}", "--listen=0.0.0.0"]
    result = subprocess.run(
        [BINARY, "peer", *options], env={"PATH": "/usr/bin"}, capture_output=True, text=True, timeout=60
    )
    assert result.returncode == 2 and "beyond loopback a peer needs credentials" in result.stderr
