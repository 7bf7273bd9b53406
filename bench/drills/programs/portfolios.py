"""Measures the risk of portfolios with futures, each of which values one portfolio in two simulated markets."""

import itertools

import drill
import numpy as np
from distributed import Client, Future, as_completed

PATHS, ASSETS, DAYS, IN_FLIGHT, A_REPORT = 2000, 64, 20, 9, 6


def simulate(seed: int) -> np.ndarray:
    returns = np.random.default_rng(seed).standard_t(5, (DAYS, PATHS, ASSETS)) * 0.01
    return np.exp(returns.sum(axis=0))


def value_at_risk(seed: int, *markets: np.ndarray) -> float:
    prices, draw = np.concatenate(markets), np.random.default_rng(seed)
    strikes = draw.uniform(0.9, 1.1, (60 + drill.setting("more_options"), ASSETS))
    worth = sum(np.maximum(prices - strike, 0) @ draw.normal(size=ASSETS) for strike in strikes)
    return float(np.quantile(worth, 0.01))


def submit(client: Client, portfolio: int) -> Future:
    return client.submit(value_at_risk, portfolio, *client.map(simulate, [2 * portfolio, 2 * portfolio + 1]))


def main() -> None:
    with Client() as client:
        portfolios = itertools.count()
        pending = as_completed([submit(client, next(portfolios)) for _ in range(IN_FLIGHT)], with_results=True)
        for priced, _ in enumerate(pending, 1):
            pending.add(submit(client, next(portfolios)))
            if priced % A_REPORT == 0:
                drill.done(A_REPORT)


if __name__ == "__main__":
    main()
