"""Who can reach a cluster, and what it gives away. test_commands.py has the HTTP tokens, and test_up.py etcd's port."""

import json
import shutil
import stat
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from local_cluster import BINARY, Cluster, free_ports, make_credentials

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
