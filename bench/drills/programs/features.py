"""A Dask DataFrame program that is run again and again: it shuffles rows by customer, and ranks each one's orders."""

import dask.dataframe
import distributed
import drill
import numpy
import pandas

PARTITIONS, ROWS, CUSTOMERS = 9, 150_000, 50_000


def orders(seed: int, hot_percent: int) -> pandas.DataFrame:
    random = numpy.random.default_rng(seed)
    customer = numpy.where(random.random(ROWS) < hot_percent / 100, 0, random.integers(CUSTOMERS, size=ROWS))
    return pandas.DataFrame(
        {"customer": customer, "cents": random.integers(9000, size=ROWS), "at": random.random(ROWS)}
    )


def rank_orders(rows: pandas.DataFrame) -> pandas.DataFrame:
    rows = rows.sort_values(["customer", "at"])
    return rows.assign(rank=rows.groupby("customer").cents.rank(), price=rows.cents.map("{:,.2f}".format).str.len())


def main() -> None:
    with distributed.Client():
        for first in range(0, 10**9, PARTITIONS):
            seeds = range(first, first + PARTITIONS)
            rows = dask.dataframe.from_map(orders, seeds, args=[drill.setting("hot_percent")], meta=orders(0, 0)[:0])
            rows.shuffle("customer").map_partitions(rank_orders)[["rank", "price"]].mean().compute()
            drill.done(PARTITIONS * ROWS)


if __name__ == "__main__":
    main()
