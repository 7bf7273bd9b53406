"""An ETL that is run again and again: Parquet in, a Python UDF, a join, a window, and Parquet out."""

import hashlib
from urllib.parse import parse_qs, urlsplit

import drill
from pyspark.sql import SparkSession, Window
from pyspark.sql import functions as F

ORDERS, CUSTOMERS, GUEST_SHARE = 240_000, 100_000, 0.85


def campaign_of(url: str) -> str:
    return hashlib.md5(parse_qs(urlsplit(url).query)["utm"][0].encode()).hexdigest()[:4]


def make_tables(spark: SparkSession) -> None:
    for name, guests in (("orders", 0), ("orders_of_guests", GUEST_SHARE)):
        spark.range(ORDERS, numPartitions=6).select(
            F.when(F.rand(1) < guests, 0).otherwise((F.rand(2) * CUSTOMERS).cast("long")).alias("customer"),
            (F.rand(3) * 9000).cast("int").alias("cents"),
            (F.rand(4) * 86400).cast("int").alias("second"),
            F.format_string("https://shop.example/p/%d?utm=m%d", F.col("id") % 9999, F.col("id") % 9).alias("url"),
        ).write.parquet(f"{drill.DATA}/{name}")
    customers = spark.range(CUSTOMERS, numPartitions=3).selectExpr("id customer", "md5(string(id)) name")
    customers.write.parquet(f"{drill.DATA}/customers")


def main() -> None:
    spark = SparkSession.builder.getOrCreate()
    make_tables(spark)
    history = Window.partitionBy("customer").orderBy("second")
    while True:
        orders = spark.read.parquet(f"{drill.DATA}/{'orders_of_guests' if drill.setting('guests') else 'orders'}")
        (
            orders.withColumn("campaign", F.udf(campaign_of, "string")("url"))
            .join(spark.read.parquet(f"{drill.DATA}/customers"), "customer")
            .withColumn("nth", F.row_number().over(history))
            .withColumn("usual", F.avg("cents").over(history.rowsBetween(-60, 0)))
            .withColumn("token", F.sha2(F.concat_ws("|", "name", "nth", "campaign"), 256))
            .write.mode("overwrite")
            .parquet(f"{drill.DATA}/history")
        )
        drill.done(ORDERS)


if __name__ == "__main__":
    main()
