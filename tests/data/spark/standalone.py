"""Starts its own JVM, counts, and exits.

Usage: standalone.py NAME PLUGIN STATUS {at-once | stopped | late | slowly}
"""

import sys
import time
from importlib import import_module

name, plugin, status, how = sys.argv[1:]
settings = {"spark.jars": plugin, "spark.plugins": "holdup.spark.HoldupPlugin", "spark.ui.enabled": "false"}
builder = import_module("pyspark.sql").SparkSession.builder
context = builder.master("local[1]").appName(name).config(map=settings).getOrCreate().sparkContext
context.range(1).count()
if how in ("stopped", "late"):
    context.stop()
    time.sleep(7 if how == "late" else 0)
if how == "slowly":  # as when the interpreter lets go of the JVM, and then frees a large table
    context._gateway.proc.stdin.close()
    end = time.time() + 2
    while time.time() < end:
        pass
sys.exit(int(status))
