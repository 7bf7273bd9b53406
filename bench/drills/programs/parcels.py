"""Follows the scans of parcels: drops repeats, counts them by route, and appends the counts to PostgreSQL."""

import zlib

import drill
from pyspark.sql import DataFrame, SparkSession
from pyspark.sql import functions as F
from pyspark.sql.types import IntegerType

SCANS_A_BATCH, ROUTES = 24_000, 6_000


@F.udf(IntegerType())  # type: ignore[misc]
def route_of(barcode: str) -> int:
    return zlib.crc32(barcode.strip().upper().encode()) % ROUTES


def store(counts: DataFrame, _batch: int) -> None:
    options = {"user": "postgres", "driver": "org.postgresql.Driver", "batchsize": "200"}
    counts.write.jdbc(f"jdbc:postgresql://{drill.SERVER}/postgres", "route_counts", "append", options)
    drill.done(SCANS_A_BATCH)


def main() -> None:
    spark = SparkSession.builder.appName("parcels").getOrCreate()
    source = spark.readStream.format("rate-micro-batch").option("rowsPerBatch", SCANS_A_BATCH)
    ticks = source.option("numPartitions", 3).option("advanceMillisPerBatch", 2000).load()
    scan = F.col("value") - (F.col("value") % 20 == 0).cast("long")  # one scan in twenty is sent twice
    scans = ticks.select(
        "timestamp",
        F.concat(F.lit(" pk-"), F.sha1(scan.cast("string"))).alias("barcode"),
        (F.abs(F.hash(scan)) % 30_000).alias("grams"),
    )
    counts = (
        scans.withColumn("route", route_of("barcode"))
        .withWatermark("timestamp", "4 seconds")
        .dropDuplicatesWithinWatermark(["barcode"])
        .groupBy(F.window("timestamp", "10 seconds"), "route")
        .agg(F.count("*").alias("parcels"), F.sum("grams").alias("grams"))
        .select(F.col("window.start").alias("since"), "route", "parcels", "grams")
    )
    writer = counts.writeStream.outputMode("update").option("checkpointLocation", str(drill.DATA / "parcels"))
    writer.foreachBatch(store).start().awaitTermination()


if __name__ == "__main__":
    main()
