"""Records an unchanged PyTorch script: `torchrun ... -m holdup.torch train.py ARGS`. See adapters/torch/README.md."""

from holdup.torch._planned import planned

__all__ = ["planned"]
