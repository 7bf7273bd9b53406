"""A Spark SQL report that is refreshed again and again: each region's best brands, by their margin over a week."""

import drill
from pyspark.sql import SparkSession

SALES, PRODUCTS, STORES = 600_000, 50_000, 400
TABLES = {
    "sales": f"""
        SELECT int(rand(1) * {PRODUCTS}) product, int(rand(2) * {STORES}) store, int(rand(3) * 200000) buyer,
               date_add(date '2024-01-01', int(rand(4) * 28)) day, 1 + int(rand(5) * 5) units, rand(6) * 90 price
        FROM range(0, {SALES}, 1, 6)""",
    "products": f"SELECT int(id) product, concat('brand ', id % 150) brand, rand(7) * 40 cost FROM range({PRODUCTS})",
    "stores": f"SELECT int(id) store, concat('region ', id % 12) region FROM range({STORES})",
}
REPORT = """
    WITH daily AS (
        SELECT region, brand, day, sum(units * (price - cost)) margin, count(DISTINCT buyer) buyers
        FROM sales JOIN products USING (product) JOIN stores USING (store)
        GROUP BY region, brand, day
    ), weekly AS (
        SELECT *, avg(margin) OVER (PARTITION BY region, brand ORDER BY day ROWS 6 PRECEDING) usual FROM daily
    ), ranked AS (
        SELECT *, rank() OVER (PARTITION BY region, day ORDER BY usual DESC) place FROM weekly
    )
    SELECT * FROM ranked WHERE place <= 10"""


def main() -> None:
    spark = SparkSession.builder.getOrCreate()
    for name, query in TABLES.items():
        spark.sql(query).write.parquet(f"{drill.DATA}/{name}")
        spark.read.parquet(f"{drill.DATA}/{name}").createTempView(name)
    while True:
        spark.sql(REPORT).write.mode("overwrite").csv(f"{drill.DATA}/report", header=True)
        drill.done(SALES)


if __name__ == "__main__":
    main()
