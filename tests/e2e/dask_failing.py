"""Computes, saves, and fails of a task's error, which holds a secret.  Usage: dask_failing.py SECRET"""

import logging
import sys
import time
from importlib import import_module
from pathlib import Path


def step(number: int) -> int:
    time.sleep(0.1)
    return number**2


def parse(text: str) -> int:
    return int(text)


distributed = import_module("distributed")
logging.disable()  # its lines have times and ports
on_loopback = {"protocol": "tcp", "host": "127.0.0.1", "dashboard_address": "127.0.0.1:0"}  # None means port 8787
with distributed.Client(n_workers=1, threads_per_worker=1, processes=False, **on_loopback) as client:
    Path("squares").write_text(str(client.gather(client.map(step, range(20)))))
    print(client.submit(step, 3).result())
    client.submit(parse, sys.argv[1]).result()
