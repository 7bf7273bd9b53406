"""What a Python program needs of a drill: where things are, what its input is like now, and a way to count its work."""

import os
import time
from pathlib import Path

DATA = Path(os.environ["DRILL_DATA"])  # a directory that all machines share
SERVER = os.environ["DRILL_SERVER"]  # the address of PostgreSQL and Redis
RATE = int(os.environ["DRILL_RATE"])  # records a second, or 0 if the job is flat out


def _count(name: str, amount: int) -> None:
    """Processes may share a log, so a count goes out in one write. Unbuffered, `print` makes two."""
    os.write(1, f"drill {name} {time.time_ns()} {amount}\n".encode())


def done(amount: int) -> None:
    """Call it in one process, once for each step, with the step's records or samples."""
    _count("done", amount)


def offered(amount: int) -> None:
    """A paced job calls it with the records that have arrived since the last call, whether or not it has read them."""
    _count("offered", amount)


def setting(name: str) -> int:
    """The value that the present fault gives to `name`, or 0."""
    values = dict(line.split() for line in Path(os.environ["DRILL_INPUT"]).read_text().splitlines())
    return int(values.get(name, 0))


def is_victim() -> bool:
    """Whether the present fault is on this machine."""
    return setting("victim") == int(os.environ.get("DRILL_MACHINE", -1))
