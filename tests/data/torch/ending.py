"""Destroys its process group, and then runs the statement that it is given."""

import sys
import time

import torch.distributed as dist

dist.init_process_group("gloo")
time.sleep(1)
dist.destroy_process_group()
exec(sys.argv[1])
