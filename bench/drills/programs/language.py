"""A decoder-only language model under FSDP, which accumulates gradients, evaluates, and saves sharded checkpoints."""

import itertools
import time

import drill
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as checkpoint
from torch import nn
from torch.distributed.checkpoint.state_dict import get_state_dict
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.utils.data import DataLoader, DistributedSampler

WORDS, WIDTH, LAYERS, LENGTH = 2000, 192, 4, 128
BATCH, BATCHES_A_STEP, EVALUATE_EVERY, SAVE_EVERY = 6, 3, 40, 60


class Texts:
    def __init__(self, count: int) -> None:
        self._tokens = torch.randint(WORDS, (count, LENGTH + 1), generator=torch.Generator().manual_seed(count))

    def __len__(self) -> int:
        return len(self._tokens)

    def __getitem__(self, index: int) -> torch.Tensor:
        if drill.is_victim():
            time.sleep(drill.setting("tokenizer_ms") / 1000)
        return self._tokens[index]


def decoder() -> nn.Module:
    mask = nn.Transformer.generate_square_subsequent_mask(LENGTH)
    layers = [
        nn.TransformerEncoderLayer(WIDTH, 6, 4 * WIDTH, 0.0, "gelu", batch_first=True, norm_first=True)
        for _ in range(LAYERS)
    ]
    model = nn.Sequential(nn.Embedding(WORDS, WIDTH), *layers, nn.LayerNorm(WIDTH), nn.Linear(WIDTH, WORDS))
    mesh = init_device_mesh("cpu", (dist.get_world_size(),))
    for layer in layers:
        layer.register_forward_pre_hook(lambda _, inputs: (*inputs, mask))
        fully_shard(layer, mesh=mesh)
    return fully_shard(model, mesh=mesh)


def loss_of(model: nn.Module, tokens: torch.Tensor) -> torch.Tensor:
    return nn.functional.cross_entropy(model(tokens[:, :-1]).flatten(0, 1), tokens[:, 1:].flatten())


def evaluate(model: nn.Module, batches: DataLoader) -> float:
    model.eval()
    with torch.no_grad():
        loss = torch.stack([loss_of(model, tokens) for tokens in batches]).mean()
    model.train()
    dist.all_reduce(loss)
    return float(loss / dist.get_world_size())


def main() -> None:
    dist.init_process_group("gloo")
    model = decoder()
    optimizer = torch.optim.AdamW(model.parameters(), lr=3e-4)
    schedule = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 100_000)
    training, held_out = (
        DataLoader(texts, BATCH, sampler=DistributedSampler(texts), drop_last=True)
        for texts in (Texts(50_000), Texts(400))
    )
    batches = itertools.chain.from_iterable(itertools.repeat(training))
    for step in itertools.count(1):
        for tokens in itertools.islice(batches, BATCHES_A_STEP):
            (loss_of(model, tokens) / BATCHES_A_STEP).backward()
        nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        schedule.step()
        optimizer.zero_grad()
        if dist.get_rank() == 0:
            drill.done(BATCH * BATCHES_A_STEP * dist.get_world_size())
        if step % EVALUATE_EVERY == 0:
            print(f"step {step}: held-out loss {evaluate(model, held_out):.3f}", flush=True)
        if step % SAVE_EVERY == 0:
            weights, moments = get_state_dict(model, optimizer)
            checkpoint.save({"model": weights, "optimizer": moments}, checkpoint_id=drill.DATA / "latest")


if __name__ == "__main__":
    main()
