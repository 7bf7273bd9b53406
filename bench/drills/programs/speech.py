"""A speech recognizer under DDP with a ZeRO optimizer, which reads clips of many lengths through a loader."""

import time
from collections.abc import Iterator

import drill
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.utils.data import DataLoader, IterableDataset

BATCH, BINS, LETTERS, WORDS_LENGTH, EVALUATE_EVERY, SAVE_EVERY = 12, 129, 30, 12, 60, 100


class Clips(IterableDataset):  # type: ignore[misc]
    def __iter__(self) -> Iterator[tuple[torch.Tensor, torch.Tensor]]:
        window = torch.hann_window(256)
        while True:
            victim = drill.is_victim()
            time.sleep(drill.setting("fetch_ms") / 1000 if victim else 0)
            frames = int(torch.randint(140, 180, ())) + (drill.setting("more_frames") if victim else 0)
            spectrum = torch.stft(torch.randn(BATCH, frames * 128), 256, 128, window=window, return_complex=True)
            yield spectrum.abs().log1p(), torch.randint(1, LETTERS, (BATCH, WORDS_LENGTH))


class Recognizer(nn.Module):  # type: ignore[misc]
    def __init__(self) -> None:
        super().__init__()
        self.front = nn.Sequential(nn.Conv1d(BINS, 192, 5, stride=2), nn.GELU())
        self.memory = nn.GRU(192, 192, num_layers=2, bidirectional=True)
        self.letters = nn.Linear(384, LETTERS)

    def forward(self, spectra: torch.Tensor) -> torch.Tensor:
        return self.letters(self.memory(self.front(spectra).permute(2, 0, 1))[0]).log_softmax(-1)


def loss_of(model: nn.Module, spectra: torch.Tensor, words: torch.Tensor) -> torch.Tensor:
    scores = model(spectra)
    return nn.functional.ctc_loss(scores, words, (len(scores),) * BATCH, (WORDS_LENGTH,) * BATCH)


def main() -> None:
    dist.init_process_group("gloo")
    torch.manual_seed(dist.get_rank())
    model = nn.parallel.DistributedDataParallel(Recognizer())
    optimizer = ZeroRedundancyOptimizer(model.parameters(), torch.optim.AdamW, lr=3e-4)
    held_out = [batch for batch, _ in zip(Clips(), range(6))]
    for step, batch in enumerate(DataLoader(Clips(), batch_size=None, num_workers=1), 1):
        loss_of(model, *batch).backward()
        nn.utils.clip_grad_norm_(model.parameters(), 5.0)
        optimizer.step()
        optimizer.zero_grad()
        if dist.get_rank() == 0:
            drill.done(BATCH * dist.get_world_size())
        if step % EVALUATE_EVERY == 0:
            model.eval()
            with torch.no_grad():
                dist.all_reduce(torch.stack([loss_of(model, *clips) for clips in held_out]).mean())
            model.train()
        if step % SAVE_EVERY == 0:
            optimizer.consolidate_state_dict()
            if dist.get_rank() == 0:
                torch.save([model.module.state_dict(), optimizer.state_dict()], drill.DATA / "speech.pt")


if __name__ == "__main__":
    main()
