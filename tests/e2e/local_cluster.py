"""A real cluster on this machine, for tests and benchmarks. It needs only the standard library."""

from __future__ import annotations

import contextlib
import functools
import http.client
import itertools
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any, TypeVar

ROOT = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("HOLDUP_BIN", ROOT / "build" / "holdup")).resolve()
PORTS_PER_PEER = 4
PORTS_PER_PROCESS = 400
LOST_PACE = 1  # an exit status of `holdup synth`

Json = dict[str, Any]
T = TypeVar("T")


def wait_for(probe: Callable[[], T | None], what: str, timeout_s: float = 60) -> T:
    """Returns the first true result of `probe`, or raises TimeoutError."""
    deadline = time.monotonic() + timeout_s
    while not (result := probe()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_s} s for {what}")
        time.sleep(0.05)
    return result


@functools.cache
def own_ports() -> tuple[range, Iterator[int]]:
    """Ports that no other process gets from this function while this one lives, and an endless round of them."""
    for first in range(10000, 20000, PORTS_PER_PROCESS):  # below those that the kernel gives to outgoing connections
        with socket.socket(socket.AF_UNIX) as claim, contextlib.suppress(OSError):
            claim.bind(f"\0holdup-ports-{first}")  # such a name belongs to the network namespace, as the ports do
            claim.detach()
            ports = range(first, first + PORTS_PER_PROCESS)
            return ports, itertools.cycle(ports)
    raise RuntimeError("too many processes are running tests")


def free_ports(count: int) -> int:
    """The first of `count` consecutive free ports, which no other test is given."""
    ports, turn = own_ports()
    for _ in ports:
        wanted = list(itertools.islice(turn, count))
        with contextlib.ExitStack() as sockets, contextlib.suppress(OSError):
            for port in wanted:
                sockets.enter_context(socket.socket()).bind(("127.0.0.1", port))
            if wanted == sorted(wanted):
                return wanted[0]
    raise RuntimeError(f"no {count} ports in a row are free in {ports}")


def make_credentials(directory: Path) -> Path:
    """For a cluster on loopback."""
    subprocess.run([BINARY, "credentials", "127.0.0.1", "--out", directory], check=True, stdout=subprocess.DEVNULL)
    return directory


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def descendants(pid: int) -> list[int]:
    """Each process comes before its children."""
    found = []
    with contextlib.suppress(OSError):
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                for child in map(int, children.read_text().split()):
                    found += [child, *descendants(child)]
    return found


def kill_group(leader: subprocess.Popen[Any]) -> None:
    """Once a leader has been waited for and its group is empty, its id can be another test's."""
    if leader.returncode is None or not Path(f"/proc/{leader.pid}").exists():
        with contextlib.suppress(ProcessLookupError):
            os.killpg(leader.pid, signal.SIGKILL)
    leader.wait()


def job_path(job: str, resource: str) -> str:
    return f"/api/v1/jobs/{urllib.parse.quote(job, safe='')}/{resource}"


@dataclass
class Reply:
    status: int  # 0 if the peer did not answer
    body: bytes

    def json(self) -> Json:
        assert self.status == 200, self
        return dict(json.loads(self.body))


class Peer:
    """One process of the cluster. Its ledger member dies with it, but is not paused with it."""

    def __init__(self, address: str, entry: Json, credentials: Path | None) -> None:
        self.address = address
        self.url: str = entry["url"]
        self.cell: int = entry.get("cell", 1)
        self.directory = Path(entry["dir"])
        self.argv: list[str] = entry["argv"]
        self.pid: int | None = entry["pid"]
        self.restarted: subprocess.Popen[bytes] | None = None
        context = ssl.create_default_context(cafile=credentials / "ca.pem") if credentials else None
        if context:
            context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        token = (credentials / "reader.token").read_text().split()[0] if credentials else ""
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}

    def get(self, path: str, headers: Mapping[str, str] | None = None, timeout_s: float = 10) -> Reply:
        """`headers` take the place of the reader's token."""
        request = urllib.request.Request(self.url + path, headers=dict(self._headers if headers is None else headers))
        try:
            with self._opener.open(request, timeout=timeout_s) as response:
                return Reply(response.status, response.read())
        except urllib.error.HTTPError as refusal:
            return Reply(refusal.code, refusal.read())
        except OSError as error:
            return Reply(0, str(error).encode())

    def events(self, path: str) -> Iterator[Json]:
        """Connects at once. The result gives the data of each server-sent event, until the peer hangs up."""
        response = self._opener.open(urllib.request.Request(self.url + path, headers=self._headers))

        def read() -> Iterator[Json]:
            with response, contextlib.suppress(OSError, http.client.HTTPException):
                yield from (json.loads(line[5:]) for line in response if line.startswith(b"data: "))

        return read()

    def report_lines(self, job: str, first: int = 0) -> list[bytes]:
        """The job's reports as this peer serves them: none if it cannot, or does not know the job."""
        reply = self.get(job_path(job, f"reports?from={first}"))
        return reply.body.splitlines() if reply.status == 200 else []

    def reports(self, job: str, first: int = 0) -> list[Json]:
        return [json.loads(line) for line in self.report_lines(job, first)]

    def leads_ledger(self) -> bool:
        command = ["etcdctl", "--endpoints=unix://client:0", "--command-timeout=1s", "endpoint", "status", "-w=json"]
        asked = subprocess.run(command, cwd=self.directory / "ledger", capture_output=True)
        status = json.loads(asked.stdout)[0]["Status"] if asked.returncode == 0 else None
        return bool(status and status.get("leader") == status["header"]["member_id"])

    def wait_ready(self, timeout_s: float = 60) -> None:
        wait_for(lambda: self.get("/readyz").status == 200, f"peer {self.address} to be ready", timeout_s)

    def pause(self) -> None:
        self._signal(signal.SIGSTOP)

    def resume(self) -> None:
        self._signal(signal.SIGCONT)

    def kill(self) -> None:
        """Returns once the process is gone."""
        if self.pid is None:
            return
        with contextlib.suppress(ProcessLookupError):
            self._signal(signal.SIGKILL)
        if self.restarted:
            self.restarted.wait()
        wait_for(lambda: not Path(f"/proc/{self.pid}").exists(), f"peer {self.address} to die")
        self.pid = None

    def restart(self, *options: str, wipe: bool = False) -> None:
        """Kills the peer if it runs, and starts it with any further `options`. It does not wait for it to be ready."""
        self.kill()
        if wipe:
            shutil.rmtree(self.directory)
        with open(f"{self.directory}.log", "ab") as log:
            self.restarted = subprocess.Popen([*self.argv, *options], stdout=log, stderr=log)
        self.pid = self.restarted.pid

    def _signal(self, number: int) -> None:
        assert self.pid is not None, f"peer {self.address} is not running"
        os.kill(self.pid, number)


class Cluster:
    """Runs `holdup up` in `directory`. Use it in a `with` block, whose end stops everything that it started.

    `credentials` is the directory that `holdup credentials` made, and `options` are passed on to `holdup up`.
    """

    def __init__(
        self,
        directory: Path,
        peers: int = 3,
        options: Sequence[str] = (),
        port: int | None = None,
        credentials: Path | None = None,
        binary: Path = BINARY,
        cells: int = 1,
    ) -> None:
        self.directory = directory
        self.peers: list[Peer] = []
        self.environment = {name: value for name, value in os.environ.items() if not name.startswith("HOLDUP_")}
        self._credentials = credentials / "peer" if credentials else None
        if self._credentials:
            self.environment["HOLDUP_CREDENTIALS"] = str(self._credentials)
        self._children: list[subprocess.Popen[str]] = []
        first_port = port or free_ports(cells * peers * PORTS_PER_PEER)
        options = [*options, "--cells", str(cells)] if cells > 1 else options
        self._up = self.start("up", "--peers", peers, "--dir", directory, "--port", first_port, *options, binary=binary)

    def __enter__(self) -> Cluster:
        described = self.directory / "cluster.json"
        try:
            wait_for(lambda: described.exists() or self._up.poll() is not None, "holdup up", 150)
            assert self._up.returncode is None, f"holdup up exited with {self._up.returncode}"
        except BaseException:
            self.__exit__()
            raise
        description = json.loads(described.read_text())
        self.address: str = description["cluster"]
        self.environment["HOLDUP_CLUSTER"] = self.address
        entries = zip(self.address.split(","), description["peers"])
        self.peers = [Peer(address, entry, self._credentials) for address, entry in entries]
        return self

    def __exit__(self, *_: object) -> None:
        for child in reversed(self._children):
            child.send_signal(signal.SIGTERM if child is self._up else signal.SIGKILL)
            child.wait()
        for peer in self.peers:
            if peer.restarted:
                peer.kill()

    def run(self, *arguments: object, timeout_s: float = 120) -> subprocess.CompletedProcess[str]:
        """Runs a holdup command against this cluster, and captures its output. It does not check the exit code."""
        command = [str(BINARY), *map(str, arguments)]
        return subprocess.run(command, env=self.environment, capture_output=True, text=True, timeout=timeout_s)

    def play(self, *arguments: object) -> None:
        """Runs `holdup synth` to its end. On crowded cores it may record its events late, which is no failure here."""
        done = self.run("synth", *arguments)
        assert done.returncode in (0, LOST_PACE), done.stderr

    def start(
        self, *arguments: object, stdout: int | IO[Any] = subprocess.DEVNULL, binary: Path = BINARY
    ) -> subprocess.Popen[str]:
        """Starts a holdup command in the background."""
        command = [str(binary), *map(str, arguments)]
        self._children.append(subprocess.Popen(command, env=self.environment, stdout=stdout, text=True))
        return self._children[-1]

    def reports(self, job: str, first: int = 0) -> list[Json]:
        """The job's reports so far, from any peer that can answer: none if there is no such peer or job."""
        lines = self.run("reports", f"--job={job}", "--from", first, "--json").stdout.split("\n")
        return [json.loads(line) for line in lines if line]

    def wait_for_report(
        self, job: str, wanted: Callable[[Json], object] = lambda _: True, timeout_s: float = 60
    ) -> Json:
        """The job's first report that is `wanted`."""
        unseen = 0

        def probe() -> Json | None:
            nonlocal unseen
            for report in self.reports(job, unseen):
                unseen = report["window"] + 1
                if wanted(report):
                    return report
            return None

        return wait_for(probe, f"a report of job {job!r}", timeout_s)
