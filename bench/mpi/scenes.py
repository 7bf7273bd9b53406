"""What the MPI benchmarks share: their cores, the programs, and a link that can be throttled."""

import argparse
import contextlib
import os
import re
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from local_mpi import Job, build

HPCC_EXAMPLE = Path("/usr/share/doc/hpcc/examples/_hpccinf.txt")


@contextlib.contextmanager
def staged(parser: argparse.ArgumentParser) -> Iterator[tuple[argparse.Namespace, list[int], Path]]:
    """Builds, and yields the arguments, the ranks' cores and a directory. This process keeps the other cores."""
    parser.add_argument("--ranks", type=int, default=4, help="an even number; they get the last cores")
    parser.add_argument("--keep", type=Path, help="a new directory in which to keep logs, reports and events")
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) <= arguments.ranks:
        parser.error(f"each rank needs a core and the analyzer one more, and there are {len(cores)}")
    build("holdup", packages=["mpi-jobs", "mpi-bench"])
    os.sched_setaffinity(0, cores[: -arguments.ranks])
    with tempfile.TemporaryDirectory(prefix="holdup-mpi-") as scratch:
        yield arguments, cores[-arguments.ranks :], arguments.keep or Path(scratch)


def prepare_hpcc(directory: Path, order: int, ranks: int) -> None:
    """Debian's example input, with a matrix of this order on a grid of 2 rows."""
    text = HPCC_EXAMPLE.read_text()
    for label, value in ("Ns", order), ("Qs", ranks // 2):
        text = re.sub(rf"^\d+(?= +{label}$)", str(value), text, flags=re.MULTILINE)
    (directory / "hpccinf.txt").write_text(text)


def tcp_ports(pid: int) -> set[tuple[str, str]]:
    """The local and remote ports of a process's connections."""
    table = subprocess.run(["ss", "-tnpH"], capture_output=True, text=True, check=True).stdout
    return set(re.findall(rf":(\d+) +\S+:(\d+) .*pid={pid},", table))


@contextlib.contextmanager
def throttled(job: Job, sender: int, receiver: int, rate: str) -> Iterator[None]:
    """Limits one direction between two ranks that use TCP. It changes loopback, so it needs a network namespace."""
    links = tcp_ports(job.pid(sender)) & {(remote, local) for local, remote in tcp_ports(job.pid(receiver))}
    assert links, "the two ranks are not connected"
    commands = [
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb rate {rate} quantum 60000",
    ]
    for local, remote in links:
        ports = f"match ip sport {local} 0xffff match ip dport {remote} 0xffff"
        commands.append(f"filter add dev lo parent 1: protocol ip u32 {ports} flowid 1:1")
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)
    try:
        yield
    finally:
        subprocess.run("tc qdisc del dev lo root".split(), check=True)
