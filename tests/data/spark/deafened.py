"""Withholds events from the plugin, as a full queue does, while an executor dies and three endless tasks begin."""

import os
import signal
import threading
import time
from importlib import import_module
from pathlib import Path

context = import_module("pyspark").SparkContext.getOrCreate()
inner = context._jsc.sc()
while inner.getExecutorIds().size() < 2:
    time.sleep(0.1)
# A task's process is the grandchild of its executor.
daemons = context.range(2, numSlices=2).barrier().mapPartitions(lambda _: [os.getppid()]).collect()
inner.listenerBus().waitUntilEmpty()

queues = inner.listenerBus().queues()
(queue,) = (each for each in queues if each.name() == "holdup")
listener = queue.listeners()[0]
queue.removeListener(listener)
os.kill(int(Path(f"/proc/{daemons[0]}/stat").read_text().split()[3]), signal.SIGKILL)
while inner.getExecutorIds().contains("0") and inner.getExecutorIds().contains("1"):
    time.sleep(0.1)
threading.Thread(target=context.parallelize([600] * 3, 3).foreach, args=[time.sleep]).start()
while inner.taskScheduler().taskIdToTaskSetManager().isEmpty():
    time.sleep(0.1)
inner.listenerBus().waitUntilEmpty()
queue.addListener(listener)
inner.listenerBus().metrics().metricRegistry().counter("queue.holdup.numDroppedEvents").inc()
print("hears again", flush=True)
