"""Trains for 12 steps of 5 records, with more and more of the step compiled."""

from typing import Any

import torch

model = torch.nn.Linear(4, 4)
optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
torch.distributed.init_process_group("gloo")


def compiled(function: Any) -> Any:
    return torch.compile(function, backend="aot_eager")


def loss() -> Any:
    return model(torch.ones(5, 4)).sum()


def update() -> None:
    optimizer.step()


def step(loss: Any = loss, update: Any = update) -> None:
    loss().backward()
    update()


for each, parts in (step, []), (step, [loss, compiled(update)]), (compiled(step), []), (step, [compiled(loss)]):
    for _ in range(3):
        each(*parts)
torch.distributed.destroy_process_group()
