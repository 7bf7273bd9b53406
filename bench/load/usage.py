"""What a local cluster's processes use, from /proc and their own metrics."""

import contextlib
import re
import time
from pathlib import Path

from local_cluster import Json, Peer, cpu_seconds


def children(pid: int) -> list[int]:
    return [
        int(child) for task in Path(f"/proc/{pid}/task").iterdir() for child in (task / "children").read_text().split()
    ]


def number_after(name: str, text: str) -> float:
    match = re.search(rf"^{name}\s+(\S+)", text, re.MULTILINE)
    return float(match[1]) if match else 0


class Usage:
    """Measures from its construction to the last `sample`. A process that dies counts up to its last sample."""

    def __init__(self, peers: list[Peer]) -> None:
        self._peers = peers
        self._cpu_s: dict[str, dict[int, float]] = {"peer": {}, "etcd": {}}
        self._peak_kib = 0.0
        self.sample()
        self._began = self._sampled
        self._cpu_before_s = {role: sum(by_pid.values()) for role, by_pid in self._cpu_s.items()}

    def sample(self) -> None:
        self._sampled = time.monotonic()
        for pid in [peer.pid for peer in self._peers if peer.pid]:
            with contextlib.suppress(FileNotFoundError):
                self._cpu_s["peer"][pid] = cpu_seconds(pid)
                self._cpu_s["etcd"] |= {child: cpu_seconds(child) for child in children(pid)}
                self._peak_kib = max(self._peak_kib, number_after("VmHWM:", Path(f"/proc/{pid}/status").read_text()))

    def figures(self) -> Json:
        elapsed_s = self._sampled - self._began
        metrics = [peer.get("/metrics").body.decode() for peer in self._peers]
        stored = {
            unit: sum(number_after(f"holdup_{unit}_stored_total", text) for text in metrics)
            for unit in ("bytes", "events")
        }
        return {
            f"{role}_cores": round((sum(by_pid.values()) - self._cpu_before_s[role]) / elapsed_s, 2)
            for role, by_pid in self._cpu_s.items()
        } | {
            "peak_peer_memory_mb": round(self._peak_kib * 1024 / 1e6),
            "bytes_per_event_and_copy": round(stored["bytes"] / max(stored["events"], 1), 2),
        }
