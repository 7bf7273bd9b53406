"""Repeats one action for longer than the JVM keeps its first way of calling by reflection."""

from pyspark.sql import SparkSession

spark = SparkSession.builder.getOrCreate()
for _ in range(20):
    spark.range(0, 10, 1, 1).count()
spark.stop()
