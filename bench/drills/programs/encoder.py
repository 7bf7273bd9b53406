"""A text encoder that is split into one pipeline stage for each rank, and trained on a 1F1B schedule."""

import itertools

import drill
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.pipelining import PipelineStage, Schedule1F1B

BATCH, MICRO_BATCHES, LENGTH, WIDTH, WORDS, TOPICS, SAVE_EVERY = 32, 8, 64, 256, 4000, 50, 80


def part_of_model(first: bool, last: bool) -> nn.Module:
    layers: list[nn.Module] = [nn.Embedding(WORDS, WIDTH)] if first else []
    layers += [nn.TransformerEncoderLayer(WIDTH, 4, 2 * WIDTH, dropout=0.0, batch_first=True) for _ in range(2)]
    return nn.Sequential(*layers, *([nn.Linear(WIDTH, TOPICS)] if last else []))


def loss_of(scores: torch.Tensor, topics: torch.Tensor) -> torch.Tensor:
    return nn.functional.cross_entropy(scores.mean(1), topics)


def main() -> None:
    dist.init_process_group("gloo")
    rank, ranks = dist.get_rank(), dist.get_world_size()
    part = part_of_model(rank == 0, rank == ranks - 1)
    schedule = Schedule1F1B(PipelineStage(part, rank, ranks, torch.device("cpu")), MICRO_BATCHES, loss_fn=loss_of)
    optimizer = torch.optim.AdamW(part.parameters(), lr=1e-4)
    for step in itertools.count(1):
        if rank == 0:
            schedule.step(torch.randint(WORDS, (BATCH, LENGTH)))
        elif rank == ranks - 1:
            schedule.step(target=torch.randint(TOPICS, (BATCH,)))
        else:
            schedule.step()
        optimizer.step()
        optimizer.zero_grad()
        if rank == 0:
            drill.done(BATCH)
        if step % SAVE_EVERY == 0:
            torch.save([part.state_dict(), optimizer.state_dict()], drill.DATA / f"encoder-{rank}.pt")


if __name__ == "__main__":
    main()
