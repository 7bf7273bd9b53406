"""An outside service for a job to call, and a look for what a job must keep to itself."""

from __future__ import annotations

import contextlib
import socketserver
import threading
import time
from pathlib import Path

from local_cluster import Cluster, Json
from matching import wait_for_event


class SlowService(socketserver.ThreadingTCPServer):
    """On loopback, it answers each byte with a byte after `delay_s`. Use it in a `with` block."""

    daemon_threads = True

    def __init__(self, delay_s: float) -> None:
        self.delay_s = delay_s
        self.answering = threading.Lock()
        service = self

        class Handler(socketserver.BaseRequestHandler):
            def handle(self) -> None:
                with contextlib.suppress(ConnectionError):
                    while self.request.recv(1):
                        time.sleep(service.delay_s)
                        with service.answering:
                            self.request.send(b"\0")

        super().__init__(("127.0.0.1", 0), Handler)
        self.port = self.server_address[1]
        self.address = f"127.0.0.1:{self.port}"

    def __enter__(self) -> SlowService:
        threading.Thread(target=self.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self.shutdown()
        self.server_close()


def stack_blocked_on(service: SlowService, cluster: Cluster, job: str) -> list[str]:
    """A sampler reads the stack and then the address, and the thread may move on between the two. So this withholds
    the answers, and takes a sample of a worker that an earlier one has shown to be blocked."""

    def is_blocked(event: Json) -> bool:
        return event.get("remote") == service.address

    with service.answering:
        first = wait_for_event(cluster, job, is_blocked, since=time.time() + 1)
        later = wait_for_event(
            cluster, job, lambda each: is_blocked(each) and each["worker"] == first["worker"], first["t"] / 1e9 + 1
        )
    return list(later["stack"])


def places_with(text: str, cluster: Cluster, job: str, directory: Path) -> set[str]:
    """The names of the files under `directory` that hold the text, once the job's reports and exports are there."""
    for name in ("export.jsonl", "export.bundle"):
        exported = cluster.run("export", "--job", job, "--last", "1h", "--out", directory / name)
        assert exported.returncode == 0, exported.stderr
    (directory / "reports.json").write_text(cluster.run("reports", "--job", job, "--json").stdout)
    found = set()
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            if path.is_file() and text.encode() in path.read_bytes():
                found.add(path.name)
    return found
