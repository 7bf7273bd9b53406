"""Structured Streaming: clicks come at a fixed rate, and are hashed and summed by user in a stateful aggregate."""

import time

import drill
from pyspark.sql import DataFrame, SparkSession
from pyspark.sql import functions as F


def main() -> None:
    spark = SparkSession.builder.getOrCreate()
    clicks = spark.readStream.format("rate").option("rowsPerSecond", drill.RATE).option("numPartitions", 6).load()
    token = F.col("value").cast("string")
    for _ in range(12):
        token = F.sha2(token, 512)
    users = clicks.select("timestamp", (F.col("value") % 2000).alias("user"), token.alias("token"))
    sums = users.withWatermark("timestamp", "5 seconds").groupBy(F.window("timestamp", "10 seconds"), "user")

    def store(batch: DataFrame, number: int) -> None:
        batch.write.format("noop").mode("append").save()

    writer = sums.agg(F.sum(F.crc32("token"))).writeStream.outputMode("update").foreachBatch(store)
    query = writer.option("checkpointLocation", f"{drill.DATA}/state").trigger(processingTime="2 seconds").start()
    counted, offered_until = -1, time.time()
    while not query.awaitTermination(0.2):
        now = time.time()
        drill.offered(round(drill.RATE * (now - offered_until)))
        offered_until = now
        if (progress := query.lastProgress) and progress["batchId"] > counted:
            drill.done(progress["numInputRows"])
            counted = progress["batchId"]


if __name__ == "__main__":
    main()
