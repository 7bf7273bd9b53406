"""Finds warm spells in maps of the sea: smooths each map, and then takes the spectrum of each point over time."""

import dask.array as da
import drill
import numpy as np
from distributed import Client

DAYS, SIDE = 96, 360


def smooth(maps: np.ndarray) -> np.ndarray:
    for _ in range(3 + drill.setting("more_passes")):
        maps = (maps + sum(np.roll(maps, shift, axis) for shift in (-1, 1) for axis in (1, 2))) / 5
    return maps


def strongest_period(series: np.ndarray) -> np.ndarray:
    return np.abs(np.fft.rfft(series, axis=0)).argmax(axis=0)


def main() -> None:
    with Client():
        maps = da.random.default_rng(1).normal(15, 3, (DAYS, SIDE, SIDE), chunks=(16, SIDE // 2, SIDE)).persist()
        while True:
            smoothed = maps.map_overlap(smooth, depth=(0, 4, 0), boundary="reflect", dtype=float)
            series = (smoothed - smoothed.mean(axis=0)).rechunk((DAYS, SIDE // 9, SIDE))
            periods = series.map_blocks(strongest_period, drop_axis=0, dtype=int)
            da.compute(periods, (series > 2 * series.std(axis=0)).sum(axis=(1, 2)))
            drill.done(DAYS)


if __name__ == "__main__":
    main()
