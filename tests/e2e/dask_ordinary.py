"""A Dask program with seeded random numbers and a secret. It prints what it got.  Usage: dask_ordinary.py [PRELOAD]"""

import dataclasses
import functools
import operator
import random
import sys
import threading
import time
from collections.abc import Iterator
from importlib import import_module
from typing import Any

import dask
import dask.array
import dask.bag
import dask.dataframe
import distributed

numpy, pandas = map(import_module, ("numpy", "pandas"))
SECRET = "swordfish"


@dataclasses.dataclass
class Scorer:
    dsn: str

    def __call__(self, rows: Any) -> Any:
        return rows


class Bare(Scorer):
    def __repr__(self) -> str:
        return self.dsn


class Costly:
    def __sizeof__(self) -> int:
        return int(numpy.random.randint(9))


def seed() -> None:
    """Dask's other threads sample with `random` at any time, so the tasks' thread gets a generator of its own."""
    own = vars(threading.current_thread())["random"] = random.Random(0)
    tasks, others = threading.get_ident(), random.Random()
    vars(random)["sample"] = lambda *given: (own if threading.get_ident() == tasks else others).sample(*given)
    numpy.random.seed(0)


def draw(*_: object) -> object:
    return vars(threading.current_thread())["random"].random(), numpy.random.random()


def apply(model: Any) -> object:
    return model(1)


def denoise(block: Any, *_: object) -> Any:
    return block


def fail(password: str) -> None:
    time.sleep(0.5)
    raise ValueError(password)


def results(client: Any) -> Iterator[object]:
    words = pandas.Series(map(str, range(1000)), dtype=object)
    client.submit(seed).result()
    for argument in (list(range(1000)), [Costly()], words, words.to_frame()):
        yield client.submit(draw, argument, pure=False).result()

    blocks = dask.array.arange(4, chunks=2)
    for is_fused in (True, False):  # fusing leaves aliases with the stage's prefix
        yield blocks.map_blocks(denoise, is_fused, dtype=int).compute(optimize_graph=is_fused)

    for function in (Scorer(f"postgres://app:{SECRET}@db"), Bare(SECRET)):
        yield client.gather(client.map(function, range(2))), client.submit(functools.partial(function, 1)).result()
        yield dask.delayed(function)(1).compute()
        yield dask.bag.from_sequence([1, 2]).map(function).filter(function).compute()
        yield dask.bag.from_sequence([1, 2]).map(function).compute(optimize_graph=False)
        yield dask.array.ones(4, chunks=2).map_blocks(function, dtype=float).sum().compute()
        yield len(dask.dataframe.from_pandas(words, 2).map_partitions(function, meta=words[:0]).compute())
    yield client.submit(apply, Bare(SECRET), key="embed-1").result()
    yield client.submit(operator.itemgetter(SECRET), {SECRET: 1}).result()
    yield client.submit(len, SECRET, key=f"https://app:{SECRET}@files").result()
    yield repr(client.submit(fail, SECRET).exception())
    client.submit(time.sleep, 1.5, key="last").result()


if __name__ == "__main__":
    dask.config.set({f"distributed.{server}.preload": sys.argv[1:] for server in ("scheduler", "worker")})
    shape = {"n_workers": 1, "threads_per_worker": 1, "host": "127.0.0.1", "dashboard_address": "127.0.0.1:0"}
    with distributed.LocalCluster(**shape) as cluster, distributed.Client(cluster) as client:
        print(*results(client), sep="\n")
