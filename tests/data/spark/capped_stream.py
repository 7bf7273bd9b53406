"""Streams a folder that holds many files, one in each batch, with a trigger every second. Then it rests.

Usage: capped_stream.py DIRECTORY
"""

import sys
from importlib import import_module
from pathlib import Path

spark = import_module("pyspark.sql").SparkSession.builder.getOrCreate()
(folder := Path(sys.argv[1], "in")).mkdir(parents=True)
for number in range(15):
    (folder / f"{number:02}.csv").write_text(f"{number}\n")
rows = spark.readStream.schema("n int").option("maxFilesPerTrigger", 1).csv(str(folder))
writer = rows.writeStream.option("checkpointLocation", f"{sys.argv[1]}/checkpoints").trigger(processingTime="1 second")
writer.foreachBatch(lambda batch, _: batch.count()).start().awaitTermination()
