"""Runs short queries beside one whose task sleeps for ten minutes."""

import threading
import time
from importlib import import_module

spark = import_module("pyspark.sql").SparkSession.builder.getOrCreate()
sleeps = spark.sql("SELECT java_method('java.lang.Thread', 'sleep', id + 600000) FROM range(0, 1, 1, 1)")
threading.Thread(target=sleeps.collect, daemon=True).start()
for _ in range(600):
    spark.range(0, 1, 1, 1).collect()
    time.sleep(1)
