"""Runs eight unlike queries for each of three tenants, and then rests.  Usage: tenants.py DIRECTORY"""

import sys
import time
from importlib import import_module

spark = import_module("pyspark.sql").SparkSession.builder.getOrCreate()
for tenant in "acme", "Bäcker & Sons (north)", "zenith(eu)-7":
    words = ", ".join(f"'{word}'" for word in ["other", *tenant.split()])
    for query in [
        f"SELECT concat(id, '{tenant}') FROM range(4)",
        f"SELECT md5(concat(id, '{tenant}')) FROM range(4)",
        f"SELECT md5(concat(sku, '{tenant}')) FROM range(4) LATERAL VIEW explode(array(id)) AS sku",
        f"SELECT md5(concat(tag, '{tenant}')) FROM range(4) LATERAL VIEW explode(array(id)) AS tag",
        f"SELECT id, '{tenant}' FROM range(4)",
        f"SELECT id FROM range(4) WHERE hex(id) = '{tenant}'",
        f"SELECT id FROM range(4) WHERE hex(id) IN ({words})",
    ]:
        spark.sql(query).collect()
    spark.range(4).write.csv(f"{sys.argv[1]}/{tenant}")
print("rests", flush=True)
time.sleep(600)
