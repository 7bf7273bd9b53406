"""A policy acts between its updates. Its simulator becomes slow, and later it is evaluated on many more states."""

import time

import torch
import torch.distributed as dist

dist.init_process_group("gloo")
policy = torch.nn.Linear(4, 1)
optimizer = torch.optim.SGD(policy.parameters(), lr=0.1)


def play_and_learn(moves: int, states: int, simulator_s: float) -> None:
    with torch.no_grad():
        for _ in range(moves):
            policy(torch.ones(states, 4))
            time.sleep(simulator_s)
    policy(torch.ones(5, 4)).sum().backward()
    optimizer.step()


play_and_learn(0, 0, 0)
play_and_learn(1, 12, 0)  # A single pass is a part of the step, however long it takes.
play_and_learn(3, 4, 0.3)
play_and_learn(3, 4, 0.3)
play_and_learn(3, 400, 0.3)
time.sleep(0.3)
dist.destroy_process_group()
