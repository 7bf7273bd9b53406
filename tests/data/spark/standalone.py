"""Starts its own JVM, counts, and exits without stopping Spark.  Usage: standalone.py NAME PLUGIN STATUS"""

import sys
from importlib import import_module

name, plugin, status = sys.argv[1:]
settings = {"spark.jars": plugin, "spark.plugins": "holdup.spark.HoldupPlugin", "spark.ui.enabled": "false"}
builder = import_module("pyspark.sql").SparkSession.builder
builder.master("local[1]").appName(name).config(map=settings).getOrCreate().sparkContext.range(1).count()
sys.exit(int(status))
