"""One of two ranks: RANK PORT... When a collective fails, it forms a new group at the next port."""

import sys
import time

import torch
import torch.distributed as dist

rank, *ports = map(int, sys.argv[1:])
for port in ports:
    dist.init_process_group("gloo", init_method=f"tcp://127.0.0.1:{port}", rank=rank, world_size=2)
    try:
        while True:
            dist.all_reduce(torch.ones(1))
            time.sleep(0.05)
    except RuntimeError:
        dist.destroy_process_group()
