"""A small ranking model under DDP, with a DataLoader, logging, validation and checkpoints."""

import time

import drill
import torch
import torch.distributed as dist
from torch import nn
from torch.utils.data import DataLoader, DistributedSampler

BATCH, ITEMS, WIDTH = 48, 5000, 96
VALIDATION_STEPS, VALIDATE_EVERY, SAVE_EVERY = 20, 250, 300


class Clicks:
    def __len__(self) -> int:
        return 3_000_000

    def __getitem__(self, index: int) -> tuple[torch.Tensor, float]:
        if drill.is_victim():  # This stands for a slow mount.
            time.sleep(drill.setting("storage_us") / 1e6)
        return torch.randint(0, ITEMS, (32,), generator=torch.Generator().manual_seed(index)), float(index % 2)


def loss_of(model: nn.Module, items: torch.Tensor, clicked: torch.Tensor) -> torch.Tensor:
    if drill.is_victim():
        items = items.repeat(1, max(1, drill.setting("times_longer")))
    return nn.functional.binary_cross_entropy_with_logits(model(items).mean((1, 2)), clicked.float())


def main() -> None:
    dist.init_process_group("gloo")
    encoder = nn.TransformerEncoder(nn.TransformerEncoderLayer(WIDTH, 4, 256, dropout=0, batch_first=True), 2)
    model = nn.parallel.DistributedDataParallel(nn.Sequential(nn.Embedding(ITEMS, WIDTH), encoder, nn.Linear(WIDTH, 1)))
    optimizer = torch.optim.AdamW(model.parameters())
    loader = DataLoader(Clicks(), batch_size=BATCH, sampler=DistributedSampler(Clicks()), num_workers=1)
    for step, (items, clicked) in enumerate(loader, 1):
        loss = loss_of(model, items, clicked)
        optimizer.zero_grad()
        loss.backward()
        nn.utils.clip_grad_norm_(model.parameters(), 1)
        optimizer.step()
        if step % 10 == 0:
            dist.all_reduce(loss.detach())
        if step % VALIDATE_EVERY == 0:
            with torch.no_grad():
                dist.all_reduce(sum(loss_of(model, items, clicked) for _ in range(VALIDATION_STEPS)))
        if step % SAVE_EVERY == 0:
            if dist.get_rank() == 0:
                torch.save({"model": model.state_dict(), "optimizer": optimizer.state_dict()}, drill.DATA / "ranker.pt")
            dist.barrier()
        if dist.get_rank() == 0:
            drill.done(BATCH * dist.get_world_size())


if __name__ == "__main__":
    main()
