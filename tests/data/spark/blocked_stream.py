"""Streams a folder of files. After the first batch, the source's log is a pipe that nobody writes, so reading it hangs.

Usage: blocked_stream.py DIRECTORY
"""

import os
import sys
from importlib import import_module
from pathlib import Path

spark = import_module("pyspark.sql").SparkSession.builder.getOrCreate()
# The source then reads its log again before the second batch.
spark.conf.set("spark.sql.streaming.fileSource.log.compactInterval", 2)
spark.conf.set("spark.sql.streaming.metadataCache.enabled", False)
(folder := Path(sys.argv[1], "in")).mkdir(parents=True)
(folder / "0.csv").write_text("0\n")
writer = spark.readStream.schema("n int").csv(str(folder)).writeStream.foreachBatch(lambda batch, _: batch.count())
query = writer.option("checkpointLocation", f"{sys.argv[1]}/checkpoints").start()
query.processAllAvailable()
(log := Path(sys.argv[1], "checkpoints/sources/0/0")).unlink()
os.mkfifo(log)
(folder / "1.csv").write_text("1\n")
query.awaitTermination()
