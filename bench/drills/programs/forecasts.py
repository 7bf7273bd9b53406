"""Joins sales to prices, fits a demand curve for each shop in pandas, and writes the curves as Parquet."""

import drill
import numpy as np
import pandas as pd
from pyspark.sql import SparkSession
from pyspark.sql import functions as F

SALES, SHOPS, ARTICLES = 150_000, 30, 50_000


def fit(sales: pd.DataFrame) -> pd.DataFrame:
    """The elasticity of demand, with its error from a bootstrap."""
    price, units = np.log(sales["price"].to_numpy()), np.log(sales["units"].to_numpy())
    draw = np.random.default_rng(0)
    samples = (draw.integers(len(sales), size=len(sales)) for _ in range(60 + drill.setting("more_samples")))
    slopes = [np.polyfit(price[rows], units[rows], 1)[0] for rows in samples]
    return pd.DataFrame({"shop": sales["shop"].iloc[:1], "elasticity": np.mean(slopes), "error": np.std(slopes)})


def main() -> None:
    spark = SparkSession.builder.appName("forecasts").getOrCreate()
    sales_path, prices_path = str(drill.DATA / "sales"), str(drill.DATA / "prices")
    spark.range(SALES, numPartitions=3).select(
        "id",
        (F.rand(1) * SHOPS).cast("int").alias("shop"),
        (F.rand(2) * ARTICLES).cast("int").alias("article"),
        (F.rand(3) * 9 + 1).alias("units"),
    ).write.parquet(sales_path)
    spark.range(ARTICLES, numPartitions=3).select(
        F.col("id").cast("int").alias("article"), (F.rand(4) * 50 + 1).alias("price")
    ).write.parquet(prices_path)
    sales, prices = spark.read.parquet(sales_path), spark.read.parquet(prices_path)
    while True:
        online = F.col("id") % 100 < drill.setting("hot_percent")  # the web shop is shop 0
        priced = sales.withColumn("shop", F.when(online, 0).otherwise(F.col("shop"))).join(prices, "article")
        curves = priced.groupBy("shop").applyInPandas(fit, "shop int, elasticity double, error double")
        curves.write.mode("overwrite").parquet(str(drill.DATA / "curves"))
        drill.done(SALES)


if __name__ == "__main__":
    main()
