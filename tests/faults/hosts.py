"""Hosts with a network and a disk of their own, on one machine.

Only for a process that `ISOLATE` started: its namespaces reach nothing outside, and all that it made ends with it.
"""

import fcntl
import functools
import os
import shutil
import struct
import subprocess
from collections.abc import Iterable
from pathlib import Path

ISOLATE = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
DOMAIN = "holdup.test"
SOURCES_IP = "192.0.2.1"  # the bridge, where the recorder runs
DISK_BYTES = 4 << 30  # the image is sparse
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2


def shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


@functools.cache
def why_unavailable() -> str:
    """Empty if this process can make hosts."""
    if absent := [tool for tool in ("unshare", "ip", "nft", "tc", "mkfs.ext4") if not shutil.which(tool)]:
        return f"it needs {', '.join(absent)}"
    trial = subprocess.run([*ISOLATE, "sh", "-ec", "nft add table t; losetup --find"], capture_output=True, text=True)
    return f"it needs root, namespaces, nftables and loop devices: {trial.stderr.strip()}" if trial.returncode else ""


class Network:
    """Host N is `peerN.holdup.test`, unless there is another `prefix`, on a bridge."""

    def __init__(self, directory: Path, prefix: str = "peer") -> None:
        assert os.getpid() == 1, "this process is not isolated"
        self.prefix = prefix
        self.ips: dict[int, str] = {}
        self._names = directory / "hosts"
        self._names.write_text("127.0.0.1 localhost\n")
        self._next_ip = 10
        subprocess.run(["mount", "--bind", self._names, "/etc/hosts"], check=True)
        shell(f"mount -t tmpfs run /run; ip link add br0 type bridge; ip addr add {SOURCES_IP}/24 dev br0")
        shell("ip link set br0 up")

    def add(self, host: int) -> str:
        """Returns its name."""
        shell(
            f"ip netns add h{host}; ip link add v{host} type veth peer name eth0 netns h{host};"
            f"ip link set v{host} master br0 up; ip -n h{host} link set eth0 up; ip -n h{host} link set lo up"
        )
        self.renumber(host)
        return self.name(host)

    def name(self, host: int) -> str:
        return f"{self.prefix}{host}.{DOMAIN}"

    def renumber(self, host: int) -> None:
        """Gives the host a new address, and points its name there."""
        self.ips[host] = f"192.0.2.{self._next_ip}"
        self._next_ip += 1
        self._inside(host, f"ip addr flush dev eth0; ip addr add {self.ips[host]}/24 dev eth0")
        names = "".join(f"{ip} {self.name(number)}\n" for number, ip in self.ips.items())
        self._names.write_text("127.0.0.1 localhost\n" + names)

    def enter(self, host: int) -> list[str]:
        """What to put before a command to run it on the host."""
        return ["nsenter", f"--net=/run/netns/h{host}"]

    def cut(self, host: int, deaf: bool = True, mute: bool = True, others: Iterable[str] = ("192.0.2.0/24",)) -> None:
        """Silently drops what the host gets from `others`, what it sends to them, or both."""
        addresses = "{" + ",".join(others) + "}"
        if deaf:
            self._drop(host, "ingress", f"ip saddr {addresses}")
        if mute:
            self._drop(host, "egress", f"ip daddr {addresses}")

    def lose(self, host: int, percent: int) -> None:
        for direction in ("ingress", "egress"):
            self._drop(host, direction, f"numgen random mod 100 lt {percent}")

    def lose_from(self, host: int, percent: int, senders: Iterable[str]) -> None:
        """Unlike a packet that is dropped on its way out, the sender does not know."""
        self._drop(host, "ingress", f"ip saddr {{{','.join(senders)}}} numgen random mod 100 lt {percent}")

    def reset(self, host: int, percent: int) -> None:
        """Answers so many of the TCP packets that the host gets with a reset."""
        self._drop(host, "ingress", f"meta l4proto tcp numgen random mod 100 lt {percent}", "reject with tcp reset")

    def throttle(self, host: int, kbit_s: int) -> None:
        """Both ways, behind a queue of up to half a second."""
        limit = f"root tbf rate {kbit_s}kbit burst 4kb latency 500ms"
        shell(f"tc qdisc add dev v{host} {limit}; tc -n h{host} qdisc add dev eth0 {limit}")

    def unthrottle(self, host: int) -> None:
        shell(f"tc qdisc del dev v{host} root; tc -n h{host} qdisc del dev eth0 root")

    def heal(self, host: int) -> None:
        self._inside(host, "nft flush ruleset")

    def _drop(self, host: int, direction: str, match: str, verdict: str = "drop") -> None:
        hook, device = {"ingress": ("input", "iifname"), "egress": ("postrouting", "oifname")}[direction]
        chain = f"chain {direction} {{ type filter hook {hook} priority 0; {device} eth0 {match} {verdict}; }}"
        subprocess.run([*self.enter(host), "nft", f"table ip faults {{ {chain}; }}"], check=True)

    def _inside(self, host: int, script: str) -> None:
        subprocess.run([*self.enter(host), "sh", "-ec", script], check=True)


class Disk:
    """An ext4 file system of its own, mounted at `directory`."""

    def __init__(self, directory: Path) -> None:
        self._directory, self._image = directory, Path(f"{directory}.img")
        directory.mkdir()
        with self._image.open("wb") as image:
            image.truncate(DISK_BYTES)
        subprocess.run(["mkfs.ext4", "-q", "-m0", "-Jsize=16", "-N4096", self._image], check=True)
        self._mount()

    def fill(self) -> None:
        """Takes all the space that is free now."""
        filler = self._directory / "filler"
        subprocess.run(["fallocate", f"--length={DISK_BYTES}", filler], capture_output=True)
        subprocess.run(["dd", "if=/dev/zero", f"of={filler}", "oflag=append", "conv=notrunc"], capture_output=True)

    def free(self) -> None:
        (self._directory / "filler").unlink()

    def fail(self) -> None:
        """Every call fails from now on, and what was not synced never reaches the disk, as when the power goes."""
        descriptor = os.open(self._directory, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(descriptor)

    def recover(self) -> bool:
        """After `fail`. Returns false while a process still uses the disk."""
        if subprocess.run(["umount", self._directory], capture_output=True).returncode:
            return False
        self._mount()
        return True

    def _mount(self) -> None:
        subprocess.run(["mount", "-o", "loop,discard", self._image, self._directory], check=True)
