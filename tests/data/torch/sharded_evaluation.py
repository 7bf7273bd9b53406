"""Evaluates a model under FSDP, which swaps the model's weights between passes."""

import time

import torch
import torch.distributed as dist
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

dist.init_process_group("gloo")
model = fully_shard(torch.nn.Linear(4, 1), mesh=init_device_mesh("cpu", (1,)), reshard_after_forward=False)
optimizer, batch = torch.optim.SGD(model.parameters(), lr=0.1), torch.ones(5, 4)


def train() -> None:
    model(batch).sum().backward()
    optimizer.step()


train()
train()
with torch.no_grad():
    for _ in range(3):
        model(batch)
        time.sleep(0.3)
train()
time.sleep(0.3)
dist.destroy_process_group()
