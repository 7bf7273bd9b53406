"""Runs thirteen unlike queries for each of three tenants, and then rests.  Usage: tenants.py DIRECTORY"""

import sys
import time
from importlib import import_module
from pathlib import Path

spark = import_module("pyspark.sql").SparkSession.builder.config("spark.sql.warehouse.dir", sys.argv[1]).getOrCreate()
functions = import_module("pyspark.sql.functions")
TENANTS = {"acme": "acme", "baecker": "Bäcker & Sons (north)", "zenith": "zenith(eu)-7"}
for table in TENANTS:
    for column in "sku", "tag":
        (folder := Path(sys.argv[1], "tables", table, column)).mkdir(parents=True)
        (folder / "rows.csv").write_text("1\n")
        spark.sql(f"CREATE TABLE {table}_{column} ({column} string) USING csv LOCATION '{folder}'")
for table, tenant in TENANTS.items():
    words = ", ".join(f"'{word}'" for word in ["other", *tenant.split()])
    for query in [
        f"SELECT concat(id, '{tenant}') FROM range(4)",
        f"SELECT md5(concat(id, '{tenant}')) FROM range(4)",
        f"SELECT md5(concat(sku, '{tenant}')) FROM range(4) LATERAL VIEW explode(array(id)) AS sku",
        f"SELECT md5(concat(tag, '{tenant}')) FROM range(4) LATERAL VIEW explode(array(id)) AS tag",
        *(f"SELECT md5(tag_{n}) FROM range(4) LATERAL VIEW explode(array(hex(id))) AS tag_{n}" for n in (1, 2)),
        f"SELECT id, '{tenant}' FROM range(4)",
        f"SELECT id FROM range(4) WHERE hex(id) = '{tenant}'",
        f"SELECT id FROM range(4) WHERE hex(id) IN ({words})",
        f"SELECT * FROM {table}_sku",
        f"SELECT * FROM {table}_tag",
    ]:
        spark.sql(query).collect()
    spark.range(4).select(functions.transform(functions.array("id"), lambda x: x + 1)).collect()
    spark.range(4).write.csv(f"{sys.argv[1]}/{tenant}")
print("rests", flush=True)
time.sleep(600)
