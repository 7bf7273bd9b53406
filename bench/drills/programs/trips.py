"""A Dask pipeline that is run again and again: it cleans taxi trips, adds their zones, and sums them by hour."""

import dask.dataframe
import distributed
import drill
import numpy
import pandas

FILES, ROWS, ZONES = 18, 150_000, 260


def write_trips(number: int) -> None:
    random = numpy.random.default_rng(number)
    columns = {
        "start": pandas.Timestamp("2024-03-01") + pandas.to_timedelta(random.integers(30 * 86400, size=ROWS), "s"),
        "seconds": random.gamma(2, 400, ROWS),
        "km": random.gamma(2, 2, ROWS),
        "fare": random.normal(18, 9, ROWS),
        "zone": random.integers(ZONES, size=ROWS),
        "payment": random.choice([" Card", "cash ", "CARD", "app"], ROWS),
    }
    pandas.DataFrame(columns).to_parquet(drill.DATA / f"trips/{number}.parquet")


def hourly(zones: pandas.DataFrame) -> dask.dataframe.DataFrame:
    trips = dask.dataframe.read_parquet(drill.DATA / "trips")
    trips = trips[(trips.fare > 0) & (trips.seconds > 60)]
    trips = trips.assign(
        hour=trips.start.dt.hour, speed=trips.km / trips.seconds * 3600, payment=trips.payment.str.strip().str.lower()
    )
    groups = trips.merge(zones, on="zone").groupby(["district", "hour", "payment"])
    return groups.agg(fares=("fare", "sum"), speed=("speed", "mean"), spread=("speed", "std"), split_out=3)


def main() -> None:
    zones = pandas.DataFrame({"zone": range(ZONES), "district": [f"district {zone // 2}" for zone in range(ZONES)]})
    (drill.DATA / "trips").mkdir()
    with distributed.Client() as client:
        client.gather(client.map(write_trips, range(FILES)))
        while True:
            hourly(zones).reset_index().to_parquet(drill.DATA / "hourly", overwrite=True)
            drill.done(FILES * ROWS)


if __name__ == "__main__":
    main()
