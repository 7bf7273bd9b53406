"""Runs sources against a cluster and watches every peer, writing the history down. It injects no faults in peers."""

from __future__ import annotations

import contextlib
import http.client
import itertools
import json
import os
import random
import signal
import subprocess
import threading
import time
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from follower import Follower
from history import OBSERVED, SOURCES, Json, of_kind, read_records, report_id
from local_cluster import BINARY, Peer, Reply, job_path

POLL_S, MEASURE_S = 0.1, 1
LATEST_SHARE = 0.3  # of polls, after which a peer is asked for its latest report too
PAGE = 20  # reports in an answer, and windows in an export
REPLAY_AFTER_S = 40
FOLLOWER = "reports --follow"


def peer_at(address: str, credentials: Path | None, directory: Path = Path(), argv: Sequence[str] = ()) -> Peer:
    host, _, port = address.rpartition(":")
    url = f"{'https' if credentials else 'http'}://{host}:{int(port) + 1}"
    return Peer(address, {"url": url, "dir": directory, "argv": list(argv), "pid": None}, credentials)


class Recorder:
    """Records one job. Use it in a `with` block, and call `finish` once the faults have healed.

    `credentials` is a directory with the sources' and the readers' tokens, such as the peers' own.
    """

    def __init__(
        self, directory: Path, addresses: Sequence[str], credentials: Path | None, job: str, program: Path = BINARY
    ) -> None:
        directory.mkdir(parents=True)
        self.directory, self.job = directory, job
        self.environment = {name: value for name, value in os.environ.items() if not name.startswith("HOLDUP_")}
        if credentials:
            self.environment["HOLDUP_CREDENTIALS"] = str(credentials)
        self.sources: list[subprocess.Popen[bytes]] = []
        self.newest: dict[str, int] = {}  # the last window that each watched peer has served
        self.program = program  # new sources use the library beside it
        self.replayers: dict[int, Path] = {}  # by engine, for the reports that another release made
        self._credentials = credentials
        self._engines: dict[int, int] = {}  # by window, as first served
        self._windows: dict[str, int] = {}  # by report id
        self._recomputed: set[int] = set()
        self._replayed = 0  # the last window that needs no more tries
        self._follower: Follower | None = None
        self._log = open(directory / OBSERVED, "w", buffering=1)
        self._lock = threading.RLock()
        self._stopping = threading.Event()
        self._pool = ThreadPoolExecutor(max_workers=64)
        self._tasks: list[Future[None]] = []
        for address in addresses:
            self.watch(address)

    def __enter__(self) -> Recorder:
        return self

    def __exit__(self, *_: object) -> None:
        for source in self.sources:
            source.kill()
            source.wait()
        if self._follower:
            self._follower.stop()
        self._stopping.set()
        self._pool.shutdown()
        self._log.close()

    def note(self, what: str, peer: str = "") -> None:
        self._write(kind="note", at=time.time(), what=what, peer=peer)

    def watch(self, address: str) -> None:
        self.newest[address] = 0
        self.environment["HOLDUP_CLUSTER"] = ",".join(self.newest)
        self._tasks.append(self._pool.submit(self._observe, peer_at(address, self._credentials)))

    def follow(self) -> None:
        """Also reads the reports as a user does, with one command for the whole run. The cluster must be up."""
        self._follower = Follower(self.job, self.environment, self._keep, self.directory / "follower.log")

    def replay_meanwhile(self) -> None:
        """For a run so long that its events age out before its end."""
        self._tasks.append(self._pool.submit(self._keep_replaying))

    def measure_clock(self) -> None:
        """For a machine whose clock is not the peers'. Without this the checker allows no error at all."""
        for address in self.newest:
            self._tasks.append(self._pool.submit(self._keep_measuring, peer_at(address, self._credentials)))

    def start_source(self, workers: int, only: range, **options: object) -> subprocess.Popen[bytes]:
        """`options` are those of source.cpp."""
        options |= {"job": self.job, "workers": workers, "first": only[0], "last": only[-1]}
        arguments = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        with open(self.directory / SOURCES.replace("*", str(len(self.sources))), "wb") as log:
            command = [str(BINARY.with_name("fault_source")), *arguments]
            environment = self.environment | {"LD_LIBRARY_PATH": str(self.program.parent)}
            self.sources.append(subprocess.Popen(command, env=environment, stdout=log))
        return self.sources[-1]

    def stop_sources(self, timeout_s: float = 90) -> None:
        for source in self.sources:
            source.send_signal(signal.SIGTERM)
        for source in self.sources:
            with contextlib.suppress(subprocess.TimeoutExpired):  # the checker sees that it did not close
                source.wait(timeout_s)

    def finish(self, gone: Sequence[str] = (), timeout_s: float = 90) -> None:
        """Ends the sources, waits for every peer to serve what was acknowledged, and reads and replays it all."""
        self.stop_sources()
        records = (record for path in self.directory.glob(SOURCES) for record in read_records(path))
        last = max((record["window"] for record in of_kind(records, "acknowledged") if record["events"]), default=0)
        peers = [peer_at(address, self._credentials) for address in self.newest if address not in gone]
        deadline = time.monotonic() + timeout_s
        if self._follower:
            self._finish_following(self._follower, last, gone, deadline)
        for peer in peers:
            while not (reached := self._read_all(peer) >= last) and time.monotonic() < deadline:
                time.sleep(0.5)
            self._write(kind="settled", peer=peer.address, job=self.job, window=last, reached=reached)
        self._stopping.set()
        for task in self._tasks:
            task.result()
        self._replay_until(max(self.newest.values()), retry_later=False)
        if last and last not in self._recomputed:  # an export of a range that has partly aged out may give only a pin
            self.replay(last, last)

    def _finish_following(self, follower: Follower, last: int, gone: Sequence[str], deadline: float) -> None:
        if not set(follower.addresses) <= set(gone):
            while not (reached := any(self._windows[each] >= last for each in follower.ids[-1:])):
                if time.monotonic() > deadline or follower.has_ended():
                    break
                time.sleep(POLL_S)
            self._write(kind="settled", peer=FOLLOWER, job=self.job, window=last, reached=reached)
        follower.stop()
        self._write(kind="followed", peer=FOLLOWER, job=self.job, first=0, answered=time.time(), ids=follower.ids)

    def _observe(self, peer: Peer) -> None:
        """Asks from the last window that the peer served, so every answer shows if it went back. Also rereads."""
        while not self._stopping.wait(POLL_S):
            self._ask(peer, self.newest[peer.address])
            if random.random() < POLL_S:
                with self._lock:
                    first = random.choice([0, random.choice([0, *self._windows.values()])])
                self._ask(peer, first)
            if random.random() < LATEST_SHARE:
                self._ask(peer, None)

    def _read_all(self, peer: Peer) -> int:
        last = 0
        while windows := self._ask(peer, last + 1):
            if windows[-1] <= last:
                break
            last = windows[-1]
        return last

    def _ask(self, peer: Peer, first: int | None) -> list[int]:
        """With no `first` it asks for the latest, which is written down as all that the peer has from there on."""
        resource = "latest" if first is None else f"reports?from={first}&limit={PAGE}"
        asked = time.time()
        try:
            reply = peer.get(job_path(self.job, resource), timeout_s=3)
        except (http.client.HTTPException, OSError):  # the answer broke off, as a client can tell
            reply = Reply(0, b"")
        answer: Json = {"peer": peer.address, "job": self.job, "limit": PAGE, "status": reply.status}
        answer |= {"asked": asked, "answered": time.time()}
        ids = self._keep(reply.body if reply.status == 200 else b"")
        windows = [self._windows[served] for served in ids]
        self._write(kind="answer", first=max(windows, default=0) if first is None else first, ids=ids, **answer)
        if first is not None:  # or the next poll would pass over reports
            self.newest[peer.address] = max([self.newest[peer.address], *windows])
        return windows

    def _keep_measuring(self, peer: Peer) -> None:
        while not self._stopping.wait(MEASURE_S):
            with contextlib.suppress(http.client.HTTPException, OSError):
                asked, reply, answered = time.time(), peer.get("/api/v1/jobs", timeout_s=3), time.time()
                if reply.status == 200 and reply.json()["ready"]:
                    self._write(kind="clock", asked=asked, answered=answered, time=reply.json()["time_ms"] / 1000)

    def _keep_replaying(self) -> None:
        while not self._stopping.wait(PAGE):
            self._replay_until(max(self.newest.values()) - REPLAY_AFTER_S, retry_later=True)

    def _replay_until(self, last: int, retry_later: bool) -> None:
        with self._lock:
            due = sorted({window for window in self._windows.values() if self._replayed < window <= last})
        by_engine = [list(windows) for _, windows in itertools.groupby(due, self._engines.get)]
        for page in (each[index:][:PAGE] for each in by_engine for index in range(0, len(each), PAGE)):
            if not self.replay(page[0], page[-1]) and retry_later and page[-1] > last - 3 * REPLAY_AFTER_S:
                return
            self._replayed = page[-1]

    def replay(self, first: int, last: int) -> bool:
        """Returns whether the windows could be exported. They must be of one engine."""
        replayer = self.replayers.get(self._engines.get(first, 0), BINARY)
        command = [str(BINARY), "export", f"--job={self.job}", f"--from={first}", f"--to={last}", "--out=-"]
        with subprocess.Popen(command, env=self.environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as export:
            replay = subprocess.run([str(replayer), "replay", "--json", "-"], stdin=export.stdout, capture_output=True)
            error = (export.communicate()[1] + replay.stderr).decode().strip()
        same = replay.returncode == 0 or (replay.returncode == 2 and export.returncode != 0)
        ids = self._keep(replay.stdout)
        self._recomputed.update(self._windows[made] for made in ids)
        self._write(kind="replayed", job=self.job, ids=ids, same=same, error=error)
        return export.returncode == 0

    def _keep(self, lines: bytes) -> list[str]:
        """Writes down the reports that are new, and returns the ids of all."""
        ids = []
        with self._lock:
            for line in lines.splitlines():
                ids.append(report_id(line))
                if ids[-1] not in self._windows:
                    self._write(kind="report", id=ids[-1], line=line.decode())
                    report = json.loads(line)
                    self._windows[ids[-1]] = report["window"]
                    self._engines.setdefault(report["window"], report["engine"])
        return ids

    def _write(self, **record: object) -> None:
        with self._lock:
            self._log.write(json.dumps(record) + "\n")
