#!/usr/bin/env python3
"""Checks what record.py recorded against the promises. Exits with 1 if one was broken."""

import argparse
import json
import math
import sys
from pathlib import Path

from checker import Expect, check, describe
from history import History


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "directories", type=Path, nargs="+", help="all recordings of the run, or directories above them"
    )
    parser.add_argument("--complete", action="store_true", help="no live worker may be missing, as with one failure")
    parser.add_argument("--within-s", type=float, default=math.inf, help="from a window's close to its report")
    parser.add_argument("--events-age-out", action="store_true", help="only some reports need be replayable")
    parser.add_argument("--reports-age-out", action="store_true", help="peers may have trimmed their oldest reports")
    parser.add_argument("--given-up", action="store_true", help="an operator gave peers up")
    parser.add_argument("--gone", nargs="+", default=(), metavar="ADDR", help="peers that never came back")
    options = vars(parser.parse_args())

    violations, figures = check(History.load(options.pop("directories")), Expect(**options))
    print(json.dumps(figures), *describe(violations) or ["Every promise was kept."], sep="\n")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
