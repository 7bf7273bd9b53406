"""A cluster to break, with a recorder on it."""

from __future__ import annotations

import contextlib
import itertools
import os
import random
import shutil
import signal
import struct
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from hosts import DOMAIN, Disk, Network
from local_cluster import BINARY, PORTS_PER_PEER, Peer, free_ports, wait_for
from recorder import Recorder, peer_at

JOB = "faults"
FOUNDERS = range(3)
MOST_PEERS = 6
PATIENCE_S = 90  # for anything that must happen in the end


@dataclass(frozen=True)
class Setup:
    peers: int = 3
    options: Sequence[str] = ()  # of `holdup peer`
    hosts: bool = False  # each peer has its own network namespace and file system, and uses TLS
    zones: str = ""  # a letter for each peer
    two_cells: bool = False  # of three peers each
    program: Callable[[], Path] = lambda: BINARY  # of the release that peers and sources start with


class Bed:
    """Peers are named by their numbers, and the first three found the cluster. Use it in a `with` block."""

    def __init__(self, directory: Path, setup: Setup, seed: int) -> None:
        self.directory, self.setup = directory, setup
        self.random = random.Random(seed)
        self.peers: list[Peer] = []
        self.disks: list[Disk] = []
        self.gone: set[int] = set()
        self._credentials = directory / "credentials" / "peer" if setup.hosts else None
        if setup.hosts:
            self.network = Network(directory)
            self._addresses = [f"{self.network.add(number)}:7420" for number in range(MOST_PEERS)]
            command = [str(BINARY), "credentials", f"*.{DOMAIN}", f"--out={directory / 'credentials'}"]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        else:
            first = free_ports(MOST_PEERS * PORTS_PER_PEER)
            self._addresses = [f"127.0.0.1:{first + number * PORTS_PER_PEER}" for number in range(MOST_PEERS)]
        self.recorder = Recorder(
            directory / "recording", self._addresses[: setup.peers], self._credentials, JOB, setup.program()
        )

    def __enter__(self) -> Bed:
        return self

    def __exit__(self, *_: object) -> None:
        self.kill(*range(len(self.peers)))
        self.recorder.__exit__()

    def add_peer(self) -> int:
        number = len(self.peers)
        directory, address = self.directory / f"peer-{number}", self._addresses[number]
        argv = [*shimmed(Path(f"{directory}.shim")), str(self.setup.program()), "peer", f"--address={address}"]
        cells = [",".join(self._addresses[:3]), ",".join(self._addresses[3:6])]
        cell = number // 3 if self.setup.two_cells else 0
        argv += [f"--dir={directory}", f"--founders={cells[cell]}", *self.setup.options]
        if self.setup.two_cells:
            argv += [f"--cell={cell + 1}", f"--join={cells[1 - cell]}"]
        if self.setup.zones:
            argv.append(f"--zone={self.setup.zones[number]}")
        if self.setup.hosts:
            argv = [*self.network.enter(number), *argv, f"--credentials={self._credentials}"]
            self.disks.append(Disk(directory))
        self.peers.append(peer_at(address, self._credentials, directory, argv))
        self.shim(number)
        self.start(number)
        if number >= self.setup.peers:
            self.recorder.watch(address)
        return number

    def note(self, what: str, number: int) -> None:
        self.recorder.note(what, self.peers[number].address)

    def start(self, *numbers: int) -> None:
        for number in numbers:
            self._reap(number)
            self.note("start", number)
            self.peers[number].restart()

    def kill(self, *numbers: int) -> None:
        """All at once. It returns when their ledger members are dead too."""
        pids = [pid for number in numbers for pid in self.processes(number)]
        send(pids, signal.SIGKILL)
        for number in numbers:
            self.note("kill", number)
            self._reap(number)
        wait_for(lambda: not any(map(resident_bytes, pids)), "the ledger members to die")

    def _reap(self, number: int) -> None:
        """Notes a peer that had ended by itself, which the fault that follows would hide."""
        process = self.peers[number].restarted if self.peers[number].pid else None
        self.peers[number].kill()
        if process and process.returncode != -signal.SIGKILL:
            self.note("crashed", number)

    def cut_power(self, *numbers: int) -> None:
        send([pid for number in numbers for pid in self.processes(number)], signal.SIGSTOP)
        for number in numbers:
            self.note("power cut", number)
            self.disks[number].fail()
        self.kill(*numbers)
        for number in numbers:
            wait_for(self.disks[number].recover, "the disk to be free")

    def processes(self, number: int) -> list[int]:
        """The peer, then its ledger member if it has one."""
        pid = self.peers[number].pid
        children = []
        with contextlib.suppress(OSError):
            children = [
                int(c) for path in Path(f"/proc/{pid}").glob("task/*/children") for c in path.read_text().split()
            ]
        return [pid, *children] if pid else []

    @contextlib.contextmanager
    def paused(self, *numbers: int, part: slice = slice(None)) -> Iterator[None]:
        """`part` chooses among each peer's `processes`."""
        pids = [pid for number in numbers for pid in self.processes(number)[part]]
        send(pids, signal.SIGSTOP)
        for number in numbers:
            self.note("pause", number)
        try:
            yield
        finally:
            send(pids, signal.SIGCONT)

    @contextlib.contextmanager
    def slowed(self, *numbers: int, share: float) -> Iterator[None]:
        """The peers and their ledger members run for `share` of every 100 ms."""

        def stutter() -> None:
            pids = [pid for number in numbers for pid in self.processes(number)]
            send(pids, signal.SIGSTOP)
            time.sleep(0.1 * (1 - share))
            send(pids, signal.SIGCONT)

        for number in numbers:
            self.note("slow down", number)
        with repeating(stutter, 0.1 * share):
            yield

    def ten_times_slower(self, number: int) -> contextlib.AbstractContextManager[None]:
        return self.slowed(number, share=0.1)

    def shim(
        self, number: int, sync_delay_ms: int = 0, sync_errno: int = 0, sync_skipped: int = 0, clock_offset_s: int = 0
    ) -> None:
        """Sets the faults of shim.cpp, which outlast a restart."""
        self.note(f"shim: {sync_delay_ms=} {sync_errno=} {sync_skipped=} {clock_offset_s=}", number)
        path = Path(f"{self.peers[number].directory}.shim")
        write_shim(path, sync_delay_ms, sync_errno, sync_skipped, clock_offset_s * 1000)

    def wipe(self, number: int) -> None:
        self.kill(number)
        self.note("wipe", number)
        subprocess.run(["find", self.peers[number].directory, "-mindepth", "1", "-delete"], check=True)

    def back_up(self, number: int) -> None:
        directory = self.peers[number].directory
        shutil.rmtree(f"{directory}.old", ignore_errors=True)
        with self.paused(number):
            subprocess.run(["cp", "-a", "--sparse=always", directory, f"{directory}.old"], check=True)

    def restore(self, number: int) -> None:
        """Kills the peer, and puts its backup in place of its data."""
        self.wipe(number)
        directory = self.peers[number].directory
        subprocess.run(["cp", "-aT", f"{directory}.old", directory], check=True)

    def files(self, number: int, *patterns: str) -> list[Path]:
        found = sorted(path for pattern in patterns for path in self.peers[number].directory.glob(pattern))
        assert found, f"peer {number} has no {patterns}"
        return found

    def leader(self) -> int:
        """The peer whose ledger member leads."""
        return wait_for(lambda: [n for n in self.present() if self.peers[n].leads_ledger()], "a leader", PATIENCE_S)[0]

    def follower(self) -> int:
        return (self.leader() + 1) % len(FOUNDERS)

    def try_admin(self, order: str, number: int) -> str:
        """Returns why it failed, if it did."""
        self.note(order, number)
        command = [str(BINARY), "admin", order, self.peers[number].address]
        done = subprocess.run(command, env=self.recorder.environment, capture_output=True, text=True)
        return f"admin {order} failed: {done.stderr.strip()}" if done.returncode else ""

    def admin(self, order: str, number: int) -> None:
        failure = self.try_admin(order, number)
        assert not failure, failure

    def is_drained(self, number: int) -> bool:
        """As `holdup status` shows it at the newest peer."""
        peers = self.peers[-1].get("/api/v1/status").json()["peers"]
        return any(peer["drained"] for peer in peers if peer["address"] == self.peers[number].address)

    def present(self) -> list[int]:
        return [number for number in range(len(self.peers)) if number not in self.gone]

    def wait_ready(self) -> None:
        for number in self.present():
            self.peers[number].wait_ready(PATIENCE_S)

    def wait_repaired(self) -> None:
        """Until every peer is ready, and says that all raw events have two copies."""
        self.wait_ready()
        peers = [self.peers[number] for number in self.present()]
        wait_for(lambda: not any(p.get("/api/v1/status").json()["repairing"] for p in peers), "repair", PATIENCE_S)

    def wait_healthy(self, *numbers: int) -> None:
        """Until any one of these peers says so, or of all."""
        peers = [self.peers[number] for number in numbers or self.present()]
        replies = (peer.get("/api/v1/status") for peer in itertools.cycle(peers))
        wait_for(lambda: (r := next(replies)).status == 200 and not r.json()["problems"], "Healthy", PATIENCE_S)

    def wait_all_healthy(self) -> None:
        for number in self.present():
            self.wait_healthy(number)

    def zone_of(self, number: int) -> list[int]:
        return [other for other in self.present() if self.setup.zones[other] == self.setup.zones[number]]

    def newest_window(self) -> int:
        return max(self.recorder.newest.values())

    def go_on(self, seconds: float = 4) -> None:
        """Demands progress: waits for the report of the window that is open in so many seconds."""
        window = int(time.time() + seconds)
        wait_for(lambda: self.newest_window() >= window, f"the report of window {window}", seconds + PATIENCE_S)

    def resident_bytes(self, number: int) -> int:
        return sum(map(resident_bytes, self.processes(number)))


def shimmed(path: Path) -> list[str]:
    """What to put before a command to give it the faults that `write_shim` sets in `path`."""
    library = BINARY.with_name("libfault_shim.so")
    return ["env", f"LD_PRELOAD={library}", f"FAULT_SHIM={path}", "ASAN_OPTIONS=verify_asan_link_order=0"]


def write_shim(
    path: Path,
    sync_delay_ms: int = 0,
    sync_errno: int = 0,
    sync_skipped: int = 0,
    clock_offset_ms: int = 0,
    disk_kb_s: int = 0,
) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)  # never truncated, as it is mapped
    os.write(descriptor, struct.pack("qqqqq", sync_delay_ms, sync_errno, sync_skipped, clock_offset_ms, disk_kb_s))
    os.close(descriptor)


def send(pids: Sequence[int], number: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def resident_bytes(pid: int) -> int:
    """Zero once the process is dead."""
    try:
        return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
    except OSError:
        return 0


@contextlib.contextmanager
def repeating(action: Callable[[], object], gap_s: float) -> Iterator[None]:
    """Calls `action` over and over on another thread."""
    stopping = threading.Event()

    def repeat() -> None:
        while not stopping.wait(gap_s):
            action()

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        stopping.set()
        thread.join()
