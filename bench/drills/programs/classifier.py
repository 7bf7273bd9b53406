"""A convolutional network under DDP, which accumulates gradients over several batches for each step."""

import contextlib

import drill
import torch
import torch.distributed as dist
from torch import nn

BATCH, BATCHES_A_STEP, CLASSES = 32, 4, 100


def block(inputs: int, outputs: int) -> nn.Module:
    return nn.Sequential(nn.Conv2d(inputs, outputs, 3, padding=1), nn.GroupNorm(8, outputs), nn.ReLU(), nn.MaxPool2d(2))


def main() -> None:
    dist.init_process_group("gloo")
    head = [nn.AdaptiveAvgPool2d(4), nn.Flatten(), nn.Linear(128 * 16, 1024), nn.ReLU(), nn.Linear(1024, CLASSES)]
    model = nn.parallel.DistributedDataParallel(nn.Sequential(block(3, 32), block(32, 64), block(64, 128), *head))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01, momentum=0.9)
    while True:
        for batch in range(1, BATCHES_A_STEP + 1):
            side = 48 + (drill.setting("more_pixels") if drill.is_victim() else 0)
            images, labels = torch.rand(BATCH, 3, side, side), torch.randint(CLASSES, (BATCH,))
            with contextlib.nullcontext() if batch == BATCHES_A_STEP else model.no_sync():
                nn.functional.cross_entropy(model(images), labels).backward()
        optimizer.step()
        optimizer.zero_grad()
        if dist.get_rank() == 0:
            drill.done(BATCH * BATCHES_A_STEP * dist.get_world_size())


if __name__ == "__main__":
    main()
