"""Steps one optimizer for each weight inside the backward pass, and prints how many calls the adapter makes in a step.

It does so for 16 and 64 weights, before anything is compiled and after.
"""

import sys
from types import FrameType

import torch


def count_calls(weights: int) -> int:
    model = torch.nn.Sequential(*[torch.nn.Linear(4, 4, bias=False) for _ in range(weights)])
    optimizers = {id(weight): torch.optim.SGD([weight], lr=0.1) for weight in model.parameters()}
    for weight in model.parameters():
        weight.register_post_accumulate_grad_hook(lambda weight: optimizers[id(weight)].step())
    calls = 0

    def count(frame: FrameType, event: str, _: object) -> None:
        nonlocal calls
        calls += event in ("call", "c_call") and frame.f_globals.get("__name__", "").startswith("holdup.torch.")

    sys.setprofile(count)
    model(torch.ones(5, 4)).sum().backward()
    sys.setprofile(None)
    optimizers.clear()
    return calls


torch.distributed.init_process_group("gloo")
print(count_calls(16), count_calls(64))
torch.compile(lambda x: x + 1, backend="eager")(torch.ones(1))
print(count_calls(16), count_calls(64))
torch.distributed.destroy_process_group()
