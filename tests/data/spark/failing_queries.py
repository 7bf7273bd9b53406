"""Runs a query that succeeds and two that fail, and another that succeeds once a file exists.

Usage: failing_queries.py FILE
"""

import contextlib
import sys
import time
from importlib import import_module
from pathlib import Path

spark = import_module("pyspark.sql").SparkSession.builder.getOrCreate()
for least in 0, 9, 9:
    with contextlib.suppress(Exception):
        spark.sql(f"SELECT assert_true(id >= {least}) FROM range(4)").collect()
while not Path(sys.argv[1]).exists():
    time.sleep(0.1)
spark.sql("SELECT id FROM range(4)").collect()
time.sleep(600)
