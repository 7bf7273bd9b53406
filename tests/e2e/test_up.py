"""`holdup up`, and the etcd members that its peers run."""

import json
import os
import signal
import socket
import ssl
import subprocess
from pathlib import Path

import pytest
from local_cluster import BINARY, PORTS_PER_PEER, Cluster, free_ports, make_credentials, wait_for

LEDGER_PORT = 2


def children(pid: int) -> list[int]:
    return [int(child) for path in Path(f"/proc/{pid}/task").glob("*/children") for child in path.read_text().split()]


def is_running(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


def start_up(directory: Path, port: int, **environment: str) -> subprocess.Popen[str]:
    command = [str(BINARY), "up", "--dir", str(directory), "--port", str(port)]
    return subprocess.Popen(
        command, env=os.environ | environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    )


def refusal(directory: Path, port: int, **environment: str) -> str:
    with start_up(directory, port, **environment) as up:
        try:
            error = up.communicate(timeout=60)[1]
        finally:
            up.kill()
    assert up.returncode == 2
    return error


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
def test_everything_ends_with_it(tmp_path: Path, ending: signal.Signals) -> None:
    described = tmp_path / "cluster.json"
    with start_up(tmp_path, free_ports(3 * PORTS_PER_PEER), ETCD_NAME="other", ETCD_PROXY="on") as up:
        try:
            wait_for(described.exists, "the cluster")
            peers = [peer["pid"] for peer in json.loads(described.read_text())["peers"]]
            members = [member for peer in peers for member in children(peer)]
            assert len(members) == 3

            os.kill(peers[0], signal.SIGKILL)
            assert up.stderr and "was killed by signal 9" in up.stderr.readline()
            wait_for(lambda: not is_running(members[0]), "the member to die with its peer")
            up.send_signal(ending)
            assert up.wait(60) == (0 if ending == signal.SIGINT else -ending)
        finally:
            up.kill()
    wait_for(lambda: not any(map(is_running, peers + members)), "the peers and members to end")


def test_a_directory_resumes_only_as_it_was(tmp_path: Path) -> None:
    port = free_ports(6 * PORTS_PER_PEER)
    with Cluster(tmp_path, port=port) as cluster:
        cluster.run("synth", "--job", "kept", "--workers", 2, "--duration", "2s")
        report = cluster.wait_for_report("kept")
        assert "is using" in refusal(tmp_path, port + 3 * PORTS_PER_PEER)
    assert "the same --port" in refusal(tmp_path, port + 3 * PORTS_PER_PEER)
    with Cluster(tmp_path, port=port) as cluster:
        assert cluster.wait_for_report("kept") == report


def test_it_names_a_busy_port_and_a_missing_etcd(tmp_path: Path) -> None:
    port = free_ports(3 * PORTS_PER_PEER)
    with socket.create_server(("127.0.0.1", port + 6)):
        assert f"{port + 6}: Address already in use" in refusal(tmp_path, port)
    assert "etcd-server" in refusal(tmp_path, port, PATH=str(tmp_path))


def list_members(cluster: Cluster, context: ssl.SSLContext | None) -> bytes:
    """What the first member's port for other members answers; nothing if it will not talk."""
    host, port = cluster.peers[0].address.split(":")
    try:
        with socket.create_connection((host, int(port) + LEDGER_PORT), timeout=30) as plain:
            with context.wrap_socket(plain, server_hostname=host) if context else plain as connection:
                connection.sendall(b"GET /members HTTP/1.0\r\n\r\n")
                return connection.recv(4096)
    except OSError:
        return b""


def test_a_browser_cannot_talk_to_etcd(cluster: Cluster) -> None:
    assert b"200 OK" not in list_members(cluster, None)
    assert list_members(cluster, ssl.create_default_context()) == b""


def test_with_credentials_only_peers_can(tmp_path: Path) -> None:
    credentials = make_credentials(tmp_path / "credentials")
    with Cluster(tmp_path / "cluster", credentials=credentials) as cluster:
        context = ssl.create_default_context(cafile=credentials / "reader" / "ca.pem")
        assert list_members(cluster, context) == b""
        context.load_cert_chain(credentials / "peer" / "peer.pem", credentials / "peer" / "peer.key")
        assert b"200 OK" in list_members(cluster, context)
        cluster.peers[1].restart(wipe=True)
        cluster.peers[1].wait_ready()
