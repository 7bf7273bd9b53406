"""Trains, saves and fails inside its model, with a secret in its arguments and error.  Usage: ordinary.py SECRET"""

import sys
import time
from importlib import import_module
from pathlib import Path

torch = import_module("torch")
torch.manual_seed(0)
torch.distributed.init_process_group("gloo", store=torch.distributed.HashStore(), rank=0, world_size=1)
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.Dropout()))
optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
for step, batch in enumerate(torch.utils.data.DataLoader(torch.randn(30, 4), shuffle=True)):
    model(batch).sum().backward()
    optimizer.step()
    Path(str(step)).write_text(str([each.tolist() for each in model.parameters()]))
    time.sleep(0.05)
print(torch.rand(3).tolist())
model.module.register_forward_hook(lambda *_: int(sys.argv[1]))
model(batch)
