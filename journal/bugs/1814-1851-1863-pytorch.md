# 1814, 1851, 1863, 317: open bugs of the PyTorch adapter

**Found by** a tester (a model) in 0.6.0, with PyTorch 2.13 on the CPU. The causes were read, and no fix has been tried. Paths are under `adapters/python/holdup/torch`. `tests/data/torch/misread.py` has the first four programs, and their tests check what the adapter records, not the page or the verdict that follows.

| bug | trigger | cause | proposed fix |
|---|---|---|---|
| 1814 | A frozen encoder runs under `no_grad` before the trained model. The first long validation is a confirmed `slow_operator`, and pages. | `_phases.py` looks only at a phase's first module, so it makes no mark. | Mark any lasting run of passes with no gradients and no step. |
| 1814 | Each step gathers `{"loss": tensor}` as an object. The first real save then pages. | Pickling a tensor calls `torch.save`, which teaches the judge that checkpoints take 6 ms. | Pickling should be no checkpoint, and work that never held the job up should teach no limit. |
| 1863 | DDP with reentrant checkpoints, and one late rank. A healthy rank was confirmed in 60 of 60 windows. The form with two models [is fixed](../adapters-against-their-engines.md). | `_ddp.py` marks the wait at the end of the outer backward pass, and the reducer waits at the end of the inner. | Tie each wait to its reducer. Accuse nobody for an operator whose wait cannot be seen. |
| 1851 | A module calls itself 280 deep. | `_rank.py` adds a fourth frame to each module call. | Wrap only the outermost call. |
| 317 | By reading, FSDP on CUDA can crash at its exit. No GPU could be had. | `_device.py` keeps weak references to `torch.cuda.Event`, which dangle in about PyTorch 2.10 to 2.12. | Keep an attribute on the event. |
