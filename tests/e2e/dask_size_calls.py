"""Prints how many of Python's calls the adapter makes to measure 100 records of ten values each."""

import sys
from types import SimpleNamespace

from holdup.dask._sizes import input_bytes

rows = [{"id": row, "name": str(row), **dict.fromkeys("abcdefgh", 0.5)} for row in range(100)]
events: list[str] = []
sys.setprofile(lambda _frame, event, _argument: events.append(event))
input_bytes(SimpleNamespace(dependencies=(), run_spec=SimpleNamespace(args=(rows,))))
sys.setprofile(None)
print(events.count("call"))
