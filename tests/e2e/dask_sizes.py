"""Prints how many times larger the adapter finds each kind of argument when its texts are four times as long."""

import json
from collections.abc import Callable
from importlib import import_module
from types import SimpleNamespace

from holdup.dask._sizes import input_bytes

numpy, pandas, pyarrow, specs = map(import_module, ("numpy", "pandas", "pyarrow", "dask._task_spec"))
KINDS: dict[str, Callable[[list[str]], object]] = {
    "list": list,
    "set": set,
    "dict": lambda texts: {"texts": texts},
    "dict with settings": lambda texts: {**{str(n): ["on"] for n in range(16)}, "texts": texts},
    "beside a future": lambda texts: specs.parse_input({"model": specs.TaskRef("model"), "texts": texts}),
    "rows": lambda texts: [{"text": text} for text in texts],
    "array": lambda texts: numpy.array(texts, dtype=object),
    "series": pandas.Series,
    "frame": lambda texts: pandas.DataFrame({"id": 0, "text": texts}),
    "frame of objects": lambda texts: pandas.DataFrame({"id": "", "text": texts}, dtype=object),
    "Python's strings": lambda texts: pandas.Series(texts, dtype="string[python]"),
    "Arrow's strings": lambda texts: pandas.Series(texts, dtype=pandas.ArrowDtype(pyarrow.string())),
    "table": lambda texts: pyarrow.table({"text": texts}),
}


def measured(kind: str, length: int, by_name: bool) -> int:
    value = KINDS[kind]([str(row).zfill(length) for row in range(500)])
    call = specs.Task("key", print, batch=value) if by_name else specs.Task("key", print, value)
    return sum(input_bytes(SimpleNamespace(dependencies=(), run_spec=call)))


def growth(kind: str) -> float:
    return min(measured(kind, 8000, by_name) / measured(kind, 2000, False) for by_name in (False, True))


print(json.dumps({kind: growth(kind) for kind in KINDS}))
