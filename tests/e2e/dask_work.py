"""Uses much of Dask on a LocalCluster with the adapter, and checks every result.  Usage: dask_work.py CASE"""

import sys
import time
from importlib import import_module
from typing import Any

import dask
import dask.array
import dask.dataframe
import distributed

MIB = 2**20


def measure(block: bytes) -> int:
    return len(block)


def read_shard(size: int, settings: dict[str, str]) -> bytes:
    return bytes(size)


def fibonacci(n: int) -> int:
    if n < 2:
        return n
    with distributed.worker_client() as client:
        return sum(client.gather(client.map(fibonacci, [n - 1, n - 2])))


async def double(number: int) -> int:
    return 2 * number


class Tally:
    def add(self, number: int) -> int:
        return number + 1


def spill_everything(dask_worker: Any) -> None:
    while dask_worker.data.fast:
        dask_worker.data.evict()


def work(client: Any) -> None:
    sizes = [number * MIB for number in range(1, 5)]
    blocks = client.map(bytes, sizes)
    distributed.wait(blocks)
    client.run(spill_everything)
    assert client.gather(client.map(measure, blocks)) == sizes
    distributed.wait(client.map(read_shard, sizes, settings={f"column {n}": "float" for n in range(50)}))
    for worker in client.nthreads():
        assert client.submit(lambda parts: sum(map(len, parts)), blocks, workers=worker, pure=False).result() == sum(
            sizes
        )
    client.gather(client.map(time.sleep, [0.05] * 16, pure=False))

    ones = dask.array.ones((200, 200), chunks=(50, 200))
    assert (ones + ones.T).sum().compute() == 80_000
    table = dask.dataframe.from_dict({"user": list(range(1000))}, npartitions=8)
    assert table.shuffle("user", shuffle_method="p2p").map_partitions(len).compute().sum() == 1000

    assert client.submit(fibonacci, 5).result() == 5
    assert client.submit(double, 4).result() == 8
    assert client.submit(Tally, actor=True).result().add(1).result() == 2
    assert isinstance(client.submit(divmod, 1, 0).exception(), ZeroDivisionError)
    client.cancel(client.map(time.sleep, [0.1] * 8, pure=False))
    client.submit(time.sleep, 1.5, key="last").result()


def main(case: str) -> None:
    if case == "unknown-version":
        distributed.__version__ = "2099.1.0"
    if case == "broken-hook":
        setattr(import_module("holdup.dask._threads"), "_RECORD_BYTES", 0)
    dask.config.set({f"distributed.{server}.preload": ["holdup.dask"] for server in ("scheduler", "worker")})
    shape = {"n_workers": 2, "threads_per_worker": 2, "processes": case == "processes", "host": "127.0.0.1"}
    with distributed.LocalCluster(**shape, protocol="tcp", dashboard_address="127.0.0.1:0") as cluster:
        with distributed.Client(cluster) as client:
            work(client)


if __name__ == "__main__":
    main(sys.argv[1])
