"""Ordinary training that the adapter gets wrong. HOLDUP_JOB names the case."""

import os
import time

import torch
import torch.distributed as dist
from torch.utils.checkpoint import checkpoint


class Tree(torch.nn.Linear):  # type: ignore[misc]
    def forward(self, x: torch.Tensor, depth: int = 280) -> torch.Tensor:
        return super().forward(self(x, depth - 1) if depth else x)


class Recomputed(torch.nn.Linear):  # type: ignore[misc]
    def forward(self, x: torch.Tensor) -> torch.Tensor:
        return checkpoint(super().forward, x, use_reentrant=True)


def train(model: torch.nn.Module, x: torch.Tensor) -> None:
    model(x).sum().backward()
    torch.optim.SGD(model.parameters(), lr=0.1).step()


def recursive() -> None:
    train(Tree(4, 4), batch)


def frozen_encoder() -> None:
    encoder, head = torch.nn.Linear(4, 4), torch.nn.Linear(4, 1)
    optimizer = torch.optim.SGD(head.parameters(), lr=0.1)
    for step in range(3):
        with torch.no_grad():
            for _ in range(3 if step == 2 else 0):
                head(encoder(batch))
                time.sleep(0.3)
            features = encoder(batch)
        head(features).sum().backward()
        optimizer.step()


def gathered_tensor() -> None:
    model = torch.nn.Linear(4, 1)
    for _ in range(3):
        train(model, batch)
        dist.all_gather_object([None] * dist.get_world_size(), {"loss": torch.ones(1)})


def reentrant() -> None:
    model = torch.nn.parallel.DistributedDataParallel(Recomputed(4, 1))
    for _ in range(6):
        time.sleep(0.5 * dist.get_rank())
        train(model, batch.requires_grad_())


dist.init_process_group("gloo")
batch = torch.ones(5, 4)
globals()[os.environ["HOLDUP_JOB"]]()
dist.destroy_process_group()
