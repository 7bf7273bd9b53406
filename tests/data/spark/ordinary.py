"""Samples, saves and fails, with a secret in its arguments, tasks and query.  Usage: ordinary.py OUT SECRET"""

import random
import sys
from importlib import import_module

out, secret = sys.argv[1:]
spark = import_module("pyspark.sql").SparkSession.builder.getOrCreate()
random.seed(0)
words = spark.sparkContext.range(1000, numSlices=2).sample(False, 0.1).map(lambda number: (number % 7, secret))
print("result", sorted(words.reduceByKey(str.__add__).collect()), random.random(), flush=True)
query = (
    f"SELECT id % 5 AS part, max(rand) FROM (SELECT id, rand(1) AS rand FROM range(0, 99, 1, 2)) WHERE '{secret}' > ''"
)
spark.sql(f"{query} GROUP BY part ORDER BY part").write.csv(out)
spark.sql(f"SELECT raise_error(concat('{secret}', id)) FROM range(1)").collect()
