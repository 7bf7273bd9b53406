"""Repeats a count, has a secret in a description, a query and a call site, and then rests."""

import contextlib
import time
from importlib import import_module

spark = import_module("pyspark.sql").SparkSession.builder.getOrCreate()
context = spark.sparkContext
for _ in range(20):
    spark.range(4).count()
context.setJobDescription("load at jdbc://app:swordfish@db:5432")
with contextlib.suppress(Exception):
    spark.sql("SELECT raise_error(concat('swordfish', id)) FROM range(2)").collect()
context.setJobDescription(None)
for session in range(2):
    context._jsc.setCallSite(f"Spark Connect - session_id: {session} sql: 'swordfish'")
    spark.range(4).count()
print("rests", flush=True)
time.sleep(600)
