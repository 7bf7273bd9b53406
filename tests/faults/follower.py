"""Runs `holdup reports --follow`, which must go from peer to peer with no gap or repeat."""

import subprocess
import threading
from collections.abc import Callable, Mapping
from pathlib import Path

from local_cluster import BINARY


class Follower:
    """`keep` turns lines into the ids of their reports. What the command complains of goes to `log`."""

    def __init__(self, job: str, environment: Mapping[str, str], keep: Callable[[bytes], list[str]], log: Path) -> None:
        self.addresses = environment["HOLDUP_CLUSTER"].split(",")
        self.ids: list[str] = []
        command = [str(BINARY), "reports", f"--job={job}", "--follow", "--json"]
        with log.open("wb") as errors:
            self._process = subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, stderr=errors)
        self._reader = threading.Thread(target=self._read, args=[keep])
        self._reader.start()

    def has_ended(self) -> bool:
        return not self._reader.is_alive()

    def stop(self) -> None:
        self._process.kill()
        self._process.wait()
        self._reader.join()

    def _read(self, keep: Callable[[bytes], list[str]]) -> None:
        assert self._process.stdout
        with self._process.stdout as lines:
            for line in lines:
                if line.endswith(b"\n"):  # `stop` may cut the last one short
                    self.ids += keep(line)
