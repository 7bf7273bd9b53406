"""Trains beside a frozen teacher, and then saves, evaluates and does planned work of its own."""

import io
import time

import torch
import torch.distributed as dist

from holdup.torch import planned

dist.init_process_group("gloo")
teacher, model = torch.nn.Linear(4, 1), torch.nn.Linear(4, 1)
optimizer, batch = torch.optim.SGD(model.parameters(), lr=0.1), torch.ones(5, 4)


def train() -> None:
    with torch.no_grad():
        teacher(batch)
        time.sleep(0.3)
        target = teacher(batch) + model(batch)
    (model(batch) - target).sum().backward()
    optimizer.step()


train()
train()
torch.save(model.state_dict(), io.BytesIO())
train()
with torch.no_grad():
    for _ in range(3):
        model(batch)
        time.sleep(0.3)
train()
with planned("upload", limit_s=90):
    torch.save(model.state_dict(), io.BytesIO())
    time.sleep(0.3)
train()
time.sleep(0.3)
dist.destroy_process_group()
