"""Structured Streaming: a shipper drops files of requests, and the job keeps each route's errors and latencies."""

import itertools
import json
import math
import random
import threading
import time
from pathlib import Path

import drill
from pyspark.sql import SparkSession
from pyspark.sql import functions as F

SCHEMA = "at double, path string, status int, ms double, agent string"
FILES_A_SECOND, WAVE_S, WAVE_HEIGHT, MOST_FILES = 3, 70, 0.3, 12


def request() -> str:
    """A line of JSON without its opening brace, so that the time can be put before it."""
    fields = {
        "path": f"/api/v2/service{random.randrange(300)}/items/{random.randrange(10**6)}?page={random.randrange(9)}",
        "status": random.choices([200, 404, 503], [95, 4, 1])[0],
        "ms": round(random.lognormvariate(3, 1), 2),
        "agent": f"Mozilla/5.0 (X11; Linux x86_64) {random.choice(['Firefox', 'Chrome'])}/{random.randrange(130)}.0",
    }
    return json.dumps(fields)[1:]


def ship(inbox: Path) -> None:
    requests, start = [request() for _ in range(100_000)], time.time()
    for number in itertools.count():
        time.sleep(max(0, start + number / FILES_A_SECOND - time.time()))
        wave = 1 + WAVE_HEIGHT * math.sin(2 * math.pi * number / FILES_A_SECOND / WAVE_S)
        count = round(drill.RATE / FILES_A_SECOND * wave * (1 + drill.setting("more_percent") / 100))
        first, stamp = random.randrange(len(requests) - count), f'{{"at": {time.time():.3f}, '
        (inbox / ".draft").write_text(stamp + f"\n{stamp}".join(requests[first : first + count]))
        (inbox / ".draft").rename(inbox / f"{number}.json")
        drill.offered(count)


def main() -> None:
    spark = SparkSession.builder.getOrCreate()
    inbox = drill.DATA / "inbox"
    inbox.mkdir()
    reader = spark.readStream.schema(SCHEMA).option("maxFilesPerTrigger", MOST_FILES).option("cleanSource", "delete")
    requests = reader.json(str(inbox)).withColumns(
        {
            "at": F.timestamp_seconds("at"),
            "route": F.regexp_replace(F.substring_index("path", "?", 1), r"/\d+", "/:id"),
            "browser": F.regexp_extract("agent", r"(\w+)/[\d.]+$", 1),
        }
    )
    routes = (
        requests.withWatermark("at", "10 seconds")
        .groupBy(F.window("at", "30 seconds", "10 seconds"), "route", "browser")
        .agg(F.count("*").alias("all"), F.count_if(F.col("status") >= 500).alias("failed"), F.avg("ms"), F.max("ms"))
    )
    writer = routes.writeStream.format("parquet").option("checkpointLocation", f"{drill.DATA}/state")
    query = writer.trigger(processingTime="3 seconds").start(f"{drill.DATA}/routes")
    threading.Thread(target=ship, args=[inbox], daemon=True).start()
    counted = -1
    while not query.awaitTermination(0.2):
        if (progress := query.lastProgress) and progress["batchId"] > counted and progress["numInputRows"]:
            drill.done(progress["numInputRows"])
            counted = progress["batchId"]


if __name__ == "__main__":
    main()
