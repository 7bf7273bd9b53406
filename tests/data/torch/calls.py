"""Three ranks use all that the adapter watches, and write what they saw to a directory.  Usage: calls.py DIRECTORY"""

from __future__ import annotations

import collections
import copy
import gc
import io
import os
import pickle
import random
import signal
import sys
import threading
import time
import traceback
import warnings
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed import _functional_collectives as functional
from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import allreduce_hook
from torch.nn.parallel import DistributedDataParallel

sys.path.append(str(Path(__file__).resolve().parents[3] / "adapters/torch"))
import train  # noqa: E402

LATE_S = 1


def small_model() -> Any:
    return nn.Sequential(nn.Linear(4, 8), nn.BatchNorm1d(8), nn.Dropout(), nn.Linear(8, 1))


def learn(model: Any, steps: int = 3) -> str:
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    for _ in range(steps):
        model(torch.randn(5, 4) + dist.get_rank()).sum().backward()
        optimizer.step()
    return train.digest(model)


def collectives(rank: int) -> Iterator[object]:
    value, parts = torch.tensor([rank + 1.0]), [torch.zeros(1) for _ in range(3)]
    dist.all_reduce(value)
    dist.broadcast(value, 1)
    dist.all_gather(parts, value + rank)
    dist.scatter(value, parts if rank == 0 else None, 0)
    dist.gather(value, parts if rank == 2 else None, 2)
    dist.reduce(value.clone(), 0)
    dist.all_to_all_single(spread := torch.zeros(3), torch.arange(3.0) * rank)
    dist.all_gather_object(names := [None] * 3, f"rank {rank}")
    dist.monitored_barrier()
    works = [dist.all_reduce(part, async_op=True) for part in parts]
    for work in works[rank:] + works[:rank]:
        work.wait()
    pair = dist.new_group([0, 2])
    if rank != 1:
        dist.all_reduce(value, group=pair)
        (dist.send if rank == 0 else dist.recv)(value, 2 - rank, group=pair)
    yield value, parts, spread, names, functional.all_reduce(value, "sum", dist.group.WORLD).tolist()


def messages(rank: int) -> Iterator[object]:
    sent, taken = torch.tensor([rank]), torch.tensor([-1])
    ring = [dist.P2POp(dist.isend, sent, (rank + 1) % 3), dist.P2POp(dist.irecv, taken, (rank - 1) % 3)]
    for work in dist.batch_isend_irecv(ring):
        work.wait()
    yield taken.item()
    if rank == 0:
        yield sorted(dist.recv(taken, tag=5) for _ in range(2))
        dist.recv(taken, 1, tag=7)
    else:
        dist.send(sent, 0, tag=5)
    if rank == 1:
        dist.recv(taken, 2, tag=6)
        dist.send(sent, 0, tag=7)
    if rank == 2:
        time.sleep(LATE_S)
        dist.send(sent, 1, tag=6)


def reducers(rank: int) -> Iterator[object]:
    for options in ({}, {"find_unused_parameters": True}, {"static_graph": True}):
        yield learn(DistributedDataParallel(small_model(), **options))
    model = DistributedDataParallel(small_model())
    model.register_comm_hook(None, allreduce_hook)
    yield learn(model)
    with model.join():
        learn(model, steps=1 + rank)
    yield train.digest(model)


def shapes(_: int) -> Iterator[object]:
    on_gloo_since = {"fsdp1": "2.7", "fsdp2": "2.7", "pipeline": "2.10"}
    words = torch.randint(train.WORDS, (4, 6))
    for name in ("accumulating", "by_hand", "fsdp1", "fsdp2", "tensor_parallel", "pipeline"):
        if torch.__version__ >= on_gloo_since.get(name, "2"):
            model, learn_from = train.SHAPES[name]()
            learn_from(words, words)
            torch.optim.SGD(model.parameters(), lr=0.1).step()
            yield name, train.digest(model)


def compilers(_: int) -> Iterator[object]:
    graphs = []

    def backend(graph: Any, _: Any) -> Any:
        graphs.append([node.op for node in graph.graph.nodes])
        return graph

    def step(inputs: Any) -> Any:
        loss = model(inputs).sum()
        loss.backward()
        optimizer.step()
        dist.all_reduce(total := loss.detach() * 2)
        return total

    def overlap(inputs: Any) -> Any:
        work = dist.all_reduce(scale := inputs.abs(), async_op=True)
        hidden = inputs.sin()
        work.wait()
        return (hidden / scale).cos()

    def finish(inputs: Any, work: Any) -> Any:
        hidden = inputs.sin()
        work.wait()
        return hidden.cos()

    yield torch.compile(overlap, backend=backend)(torch.ones(2))
    yield torch.compile(finish, backend=backend)(torch.ones(2), dist.barrier(async_op=True))
    model = small_model()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    compiled_step = torch.compile(step, backend=backend)
    yield [compiled_step(torch.randn(5, 4)).item() for _ in range(3)]
    yield learn(torch.compile(small_model(), backend=backend, fullgraph=True))
    yield learn(torch.compile(DistributedDataParallel(small_model()), backend=backend))
    yield learn(DistributedDataParallel(torch.compile(small_model(), backend="aot_eager")))
    yield graphs
    yield torch.jit.script(model).code, torch.jit.trace(model.eval(), torch.ones(2, 4)).code
    yield torch.fx.symbolic_trace(model).code
    yield [str(node.target) for node in torch.export.export(model, (torch.ones(2, 4),)).graph.nodes]


def save_and_double(inputs: torch.Tensor, path: str) -> torch.Tensor:
    torch.save(inputs, path)
    return 2 * inputs


def scripts_and_profiles(_: int) -> Iterator[object]:
    yield torch.jit.script(save_and_double).code
    with torch.profiler.profile(with_stack=True) as profile:
        learn(DistributedDataParallel(small_model()), steps=1)
    yield sorted(event.name for event in profile.events() if event.name.startswith("nn.Module"))


def inputs_with_code(_: int) -> Iterator[object]:
    """The model ignores them, so none of their code may run."""
    called = []

    def note(self: object, *_: object) -> Any:
        called.append(type(self).__name__)
        return iter("x")

    class Noting(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
        def __torch_function__(self, function: Any, _: Any, arguments: Any = (), keywords: Any = None) -> Any:
            note(self)
            return function(*arguments, **keywords or {})

    model = nn.Linear(1, 1)
    model.forward = lambda _: None
    methods = dict.fromkeys("__iter__ __len__ __getitem__ values".split(), note)
    inputs = [type(base.__name__, (base,), methods)() for base in (Mapping, dict, list, tuple, collections.UserDict)]
    inputs.append(type("Proxy", (), {"__class__": property(note)})())
    for methods in {"numel": note}, {"__torch_function__": classmethod(note)}:  # type: ignore[assignment]
        inputs.append(torch.ones(2).as_subclass(type("Subclass", (torch.Tensor,), methods)))
    plain = torch.ones(2)
    for each in inputs:
        model(each)
    with Noting():
        model(plain)
    yield called


class Squares:
    def __len__(self) -> int:
        return 4

    def __getitem__(self, index: int) -> int:
        return index * index


def loaders_and_pickles(rank: int) -> Iterator[object]:
    start = ("fork", "spawn", None)[rank]
    yield list(torch.utils.data.DataLoader(Squares(), num_workers=int(bool(start)), multiprocessing_context=start))
    model = DistributedDataParallel(small_model())
    learn(model)
    torch.save(model.state_dict(), saved := io.BytesIO())
    yield saved.tell(), sorted(vars(model)), pickle.dumps([Squares(), torch.save]), learn(copy.deepcopy(model))


def errors(_: int) -> Iterator[object]:
    class OwnGroup(dist.ProcessGroup):  # type: ignore[misc]
        pass

    for call in (small_model(), OwnGroup(0, 1).allreduce):
        try:
            call(torch.ones(3, 3))
        except RuntimeError:
            yield traceback.format_exc()


def signals(_: int) -> Iterator[object]:
    """One that comes during a collection."""
    for _ in range(3):  # PyTorch's own garbage has callbacks, which would swallow it
        gc.collect()
    signal.signal(signal.SIGVTALRM, lambda *_: sys.exit())
    try:
        signal.setitimer(signal.ITIMER_VIRTUAL, 0.005)
        while signal.getitimer(signal.ITIMER_VIRTUAL)[0]:
            gc.collect()
        time.sleep(5)
    except SystemExit:
        yield "its handler stopped the script"


def secrets(rank: int) -> Iterator[object]:
    secret = sys.argv[2]
    torch.save({secret: torch.ones(1)}, Path(sys.argv[1], f"{secret}-{rank}"))
    dist.broadcast_object_list(words := [secret], group=dist.new_group(group_desc=secret))
    try:
        small_model()(**{secret: words})
    except TypeError as error:
        time.sleep(0.3)
        yield error


def state(_: int) -> Iterator[object]:
    yield random.random(), torch.rand(1), [thread.name for thread in threading.enumerate() if "holdup" in thread.name]


PARTS = [collectives, messages, reducers, shapes, compilers, loaders_and_pickles, errors]
PARTS += [inputs_with_code, scripts_and_profiles, signals, secrets, state]

if __name__ == "__main__":
    dist.init_process_group("gloo")
    torch.manual_seed(0)
    random.seed(0)
    with Path(sys.argv[1], str(dist.get_rank())).open("w") as file, warnings.catch_warnings(record=True) as warned:
        for part in PARTS:
            for seen in part(dist.get_rank()):
                print(part.__name__, seen, file=file, flush=True)
        print(sorted({str(warning.message).replace(str(os.getpid()), "") for warning in warned}), file=file)
    dist.barrier()
    dist.destroy_process_group()
