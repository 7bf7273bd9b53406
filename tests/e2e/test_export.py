"""An export goes on from where it was when its peer fails."""

import contextlib
import re
import socket
import socketserver
import threading
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

import pytest
from local_cluster import Cluster, Peer, wait_for


class Relay(socketserver.ThreadingTCPServer):
    """Stands before a peer's HTTP port, and passes on at most `limit` bytes of each answer."""

    daemon_threads = True

    def __init__(self, peer: Peer, limit: int, hangs_up: bool) -> None:
        super().__init__(("127.0.0.1", 0), Passage)
        self.peer, self.limit, self.hangs_up = peer, limit, hangs_up
        self.url = f"http://127.0.0.1:{self.server_address[1]}"
        self.passed = 0
        self.rest_is_gone = False  # refuse to go on with a bundle, as a peer does once it has evicted the rest
        self.queries: list[dict[str, list[str]]] = []


class Passage(socketserver.BaseRequestHandler):
    server: Relay

    def handle(self) -> None:
        relay, left = self.server, self.server.limit
        request = self.request.recv(1 << 16)
        target = re.match(rb"GET \S+/bundle\?(\S+)", request)
        if target:
            relay.queries.append(parse_qs(target[1].decode()))
            if relay.rest_is_gone and b"resume=" in target[1]:
                self.request.sendall(b"HTTP/1.1 410 Gone\r\nContent-Length: 0\r\n\r\n")
                return
        with socket.create_connection(("127.0.0.1", urlsplit(relay.peer.url).port or 0)) as peer:
            peer.sendall(request)
            with contextlib.suppress(ConnectionError):
                while left and (part := peer.recv(min(left, 1 << 16))):
                    left -= len(part)
                    relay.passed += len(part)
                    self.request.sendall(part)
        if not relay.hangs_up:
            self.request.recv(1)


@contextlib.contextmanager
def relayed(peer: Peer, limit: int = 1 << 40, hangs_up: bool = True) -> Iterator[Relay]:
    with Relay(peer, limit, hangs_up) as relay:
        threading.Thread(target=relay.serve_forever, daemon=True).start()
        yield relay
        relay.shutdown()


def export(cluster: Cluster, out: Path, *urls: str) -> bytes:
    cluster.run("export", "--job=j", "--cluster", ",".join(urls), "--out", out).check_returncode()
    return out.read_bytes()


@pytest.fixture(scope="module")
def whole(shared_cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> bytes:
    shared_cluster.play("--job=j", "--virtual", "--seed=1", "--workers=8", "--duration=3s")

    def ended(peer: Peer) -> bool:
        return [job["running"] for job in peer.get("/api/v1/jobs").json()["jobs"]] == [False]

    def agreed() -> bool:
        peers = shared_cluster.peers
        return all(map(ended, peers)) and len({len(peer.report_lines("j")) for peer in peers}) == 1

    wait_for(agreed, "the last report")
    return export(shared_cluster, tmp_path_factory.mktemp("whole") / "j.bundle", shared_cluster.peers[0].url)


def test_it_goes_on_at_another_peer_when_one_falls_silent(
    shared_cluster: Cluster, whole: bytes, tmp_path: Path
) -> None:
    first, second, _ = shared_cluster.peers
    with relayed(first, len(whole) * 3 // 4, hangs_up=False) as silent, relayed(second) as other:
        assert export(shared_cluster, tmp_path / "j.bundle", silent.url, other.url) == whole
    assert 0 < other.passed < len(whole) // 2


def test_it_goes_on_at_the_only_peer_as_often_as_that_breaks_off(
    shared_cluster: Cluster, whole: bytes, tmp_path: Path
) -> None:
    with relayed(shared_cluster.peers[0], len(whole) // 4) as breaking:
        assert export(shared_cluster, tmp_path / "j.bundle", breaking.url) == whole


def test_one_that_is_overtaken_asks_for_no_later_windows_and_names_the_setting(
    shared_cluster: Cluster, whole: bytes, tmp_path: Path
) -> None:
    with relayed(shared_cluster.peers[0], len(whole) // 4) as evicting:
        evicting.rest_is_gone = True
        done = shared_cluster.run("export", "--job=j", "--last=1h", "--cluster", evicting.url, "--out", tmp_path / "j")
    _, *later = evicting.queries
    assert any("resume" not in query for query in later), "it did not start again"
    assert {int(query["to"][0]) for query in later} == {shared_cluster.reports("j")[-1]["window"]}
    assert done.returncode == 2 and "--segment-bytes" in done.stderr, done.stderr
