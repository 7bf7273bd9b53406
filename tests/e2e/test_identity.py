"""A wrong address, directory or certificate is refused with its cause, and changes nothing."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from hosts import ISOLATE, why_unavailable
from local_cluster import BINARY, LOST_PACE, Cluster, Peer, free_ports, make_credentials, wait_for


def refusal(peer: Peer, **changed: object) -> str:
    """What a peer says on not starting, with `peer`'s options but for those."""
    options = dict(zip(peer.argv[2::2], peer.argv[3::2])) | {f"--{name}": str(value) for name, value in changed.items()}
    command = [*peer.argv[:2], *(word for option in options.items() for word in option)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=20)
    assert done.returncode == 2, done.stderr
    return done.stderr


def files_in(directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_a_peer_does_not_start_under_a_wrong_address(cluster: Cluster, tmp_path: Path) -> None:
    peer, empty = cluster.peers[1], tmp_path / "empty"
    alias = peer.address.replace("127.0.0.1", "localhost")
    assert "a peer is already running at" in refusal(peer, dir=empty, listen="127.0.0.2")
    peer.kill()
    assert f"is the founder {peer.address}" in refusal(peer, dir=empty, address=alias)
    assert not empty.exists()

    wait_for(lambda: files_in(peer.directory) == files_in(peer.directory), "its member to have died")
    before = files_in(peer.directory)
    assert f"belongs to the peer {peer.address}" in refusal(peer, address=f"127.0.0.1:{free_ports(4)}")
    assert files_in(peer.directory) == before

    credentials = make_credentials(tmp_path / "credentials") / "peer"
    assert "does not name the host 127.0.0.9" in refusal(
        peer, dir=empty, address="127.0.0.9:1", credentials=credentials
    )


def test_a_machine_that_takes_its_own_name_for_loopback_does_not_displace_its_successor(
    cluster: Cluster, tmp_path: Path
) -> None:
    if reason := why_unavailable():
        pytest.skip(reason)

    def on_machine(ip: str, directory: str) -> list[str]:
        """The command of a peer on a machine that maps the peer's name to `ip`."""
        (hosts := tmp_path / f"hosts-{ip}").write_text(f"{ip} localhost\n")
        options = [f"--address=localhost:{port}", f"--founders={cluster.address}", f"--dir={tmp_path / directory}"]
        bind = f'mount --bind {hosts} /etc/hosts && exec "$@"'
        return ["unshare", "--mount", "sh", "-c", bind, "sh", str(BINARY), "peer", f"--listen={ip}", *options]

    port = free_ports(4)
    successor = subprocess.Popen(on_machine("127.0.0.1", "new"))
    try:
        wait_for(lambda: "all 4 peers are ready" in cluster.run("status").stdout, "the successor to join")
        old = subprocess.run(on_machine("127.0.1.1", "old"), capture_output=True, text=True, timeout=20)
        assert old.returncode == 2 and "a peer is already running at" in old.stderr, old
    finally:
        successor.kill()
        successor.wait()


def test_a_founders_name_may_come_to_point_at_an_established_peer(cluster: Cluster) -> None:
    peer = cluster.peers[1]
    founders = peer.argv.index("--founders") + 1
    peer.argv[founders] = peer.argv[founders].replace(peer.address, peer.address.replace("127.0.0.1", "localhost"))
    peer.restart()
    peer.wait_ready(30)


def test_a_peer_whose_address_another_has_taken_is_not_ready_until_that_has_gone(
    cluster: Cluster, tmp_path: Path
) -> None:
    peer = cluster.peers[1]
    peer.pause()
    copy = [word if word != str(peer.directory) else str(tmp_path / "copy") for word in peer.argv]
    namesake = cluster.start(*copy[1:], "--listen=127.0.0.2")
    wait_for(lambda: (tmp_path / "copy" / "identity").exists(), "the copy to join")
    peer.resume()
    wait_for(lambda: b"another process has started with its address" in peer.get("/readyz").body, "the peer to say so")
    time.sleep(1)
    said_before = len((log := Path(f"{peer.directory}.log")).read_text())
    time.sleep(13)  # a member that is out of the quorum for 10 s ejects its namesake's, and rejoins
    assert "rejoin" not in log.read_text()[said_before:]
    assert peer.get("/api/v1/status").json()["ledger"] == "stopped, as another process has its address"
    namesake.kill()
    wait_for(lambda: cluster.run("status").stdout.startswith("Healthy"), "the peer to take its address back", 60)


def test_a_start_on_empty_directories_costs_no_history(cluster: Cluster) -> None:
    def start(peer: Peer, directory: str) -> None:
        peer.argv[peer.argv.index("--dir") + 1] = directory
        peer.restart()

    cluster.run("synth", "--job=j", "--virtual", "--workers=2", "--rate=500", "--duration=3s")
    cluster.wait_for_report("j", lambda report: report["workers"][0].get("ended"))
    history = cluster.reports("j")
    for peer in cluster.peers:
        peer.kill()
    for peer in cluster.peers:
        start(peer, f"{peer.directory}-wrong")
    for peer in cluster.peers:
        peer.wait_ready()

    first = cluster.peers[0]
    start(first, str(first.directory))
    wait_for(lambda: b"its directory belongs to another cluster" in first.get("/readyz").body, "the refusal")
    for peer in cluster.peers[1:]:
        start(peer, str(peer.directory))
    for peer in cluster.peers:
        peer.wait_ready()
        assert peer.reports("j") == history


def test_a_host_that_is_lost_in_a_power_cut_can_be_given_up(cluster: Cluster) -> None:
    *back, lost = cluster.peers
    for peer in cluster.peers:
        peer.kill()
    for peer in back:
        peer.restart()
    wait_for(lambda: all(f"waiting for {lost.address}".encode() in p.get("/api/v1/status").body for p in back), "both")
    wait_for(lambda: cluster.run("admin", "give-up", lost.address).returncode == 0, "the order to be taken")
    cluster.start("synth", "--job=j", "--virtual", "--workers=2", "--rate=500")
    cluster.wait_for_report("j")


def test_two_members_that_are_given_up_need_a_peer_at_one_address(cluster: Cluster) -> None:
    def ledger() -> str:
        return str(cluster.peers[0].get("/api/v1/status").json()["ledger"])

    for peer in cluster.peers[1:]:
        peer.kill()
    wait_for(lambda: " and " in ledger(), "the peer to miss both")
    orders = [cluster.start("admin", "give-up", peer.address) for peer in cluster.peers[1:]]
    wait_for(lambda: "start one there with an empty directory" in ledger(), "the remedy to be named", 30)
    for peer in cluster.peers[1:]:
        peer.restart(wipe=True)
    wait_for(lambda: ledger() == "voting", "the ledger to go on")
    for order in orders:
        order.wait()


def test_a_founder_that_never_enrolled_is_missed_and_can_be_replaced(tmp_path: Path) -> None:
    def problems() -> list[str]:
        return list(cluster.peers[0].get("/api/v1/status").json()["problems"])

    with Cluster(tmp_path, peers=4) as cluster:
        for peer in cluster.peers:
            peer.kill()
        for peer in cluster.peers:
            peer.restart(wipe=True)
        members = [peer.directory / "ledger/etcd/member" for peer in cluster.peers[:3]]
        wait_for(lambda: all(member.exists() for member in members), "the founding")
        (founder := cluster.peers[2]).kill()
        cluster.peers[0].wait_ready()
        time.sleep(5)
        assert f"peer {founder.address} does not answer" in problems()
        assert cluster.run("admin", "remove", founder.address).returncode == 0
        wait_for(lambda: not problems(), "Healthy")


def test_a_peer_outlives_a_hang_up(cluster: Cluster) -> None:
    peer = cluster.peers[0]
    assert peer.pid
    os.kill(peer.pid, signal.SIGHUP)
    time.sleep(0.5)
    peer.wait_ready(5)


IN_NAMESPACES = """
ip link set lo up && ip -6 address add fd00::a/128 dev lo nodad && mount --bind hosts /etc/hosts && exec "$@"
"""


def become_healthy_at(host: str, written: str) -> None:
    subprocess.run([BINARY, "credentials", host, "--out=credentials"], check=True)
    addresses = [f"{written}:{port}" for port in (7420, 7424, 7428)]
    common = [f"--founders={','.join(addresses)}", "--credentials=credentials/peer", "--memory-bytes=512MB"]
    for number, address in enumerate(addresses):
        subprocess.Popen([str(BINARY), "peer", f"--address={address}", f"--dir={number}", *common])
    ask = [f"--cluster={','.join(addresses)}", "--credentials=credentials/peer"]
    played = subprocess.run([BINARY, "synth", "--job=j", "--virtual", "--workers=2", "--duration=3s", *ask])
    assert played.returncode in (0, LOST_PACE)
    wait_for(lambda: subprocess.run([BINARY, "status", *ask], capture_output=True).stdout[:7] == b"Healthy", "health")


@pytest.mark.parametrize("host, written", [("fd00::a", "[fd00::a]"), ("peer_1", "peer_1")])
def test_peers_work_at_any_address_that_they_accept(host: str, written: str, tmp_path: Path) -> None:
    if reason := why_unavailable():
        pytest.skip(reason)
    (tmp_path / "hosts").write_text("127.0.0.11 peer_1\n")
    inside = [sys.executable, "-c", f"import test_identity; test_identity.become_healthy_at({host!r}, {written!r})"]
    isolated = [*ISOLATE, "sh", "-c", IN_NAMESPACES, "sh"]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    subprocess.run([*isolated, *inside], cwd=tmp_path, env=environment, check=True, timeout=120)
