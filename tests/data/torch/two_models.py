"""A GAN's step, in which the critic's backward pass comes between the generator's forward and backward passes."""

import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel

dist.init_process_group("gloo")
generator, critic = (DistributedDataParallel(torch.nn.Linear(4, 4)) for _ in range(2))
for _ in range(3):
    fake = generator(torch.ones(5, 4))
    critic(fake.detach()).sum().backward()
    with critic.no_sync():
        critic(fake).sum().backward()
dist.destroy_process_group()
