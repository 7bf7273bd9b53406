"""Records an unchanged PyTorch script: `torchrun ... -m holdup.torch train.py ARGS`. See adapters/torch/README.md."""
