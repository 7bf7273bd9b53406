# 1806: half of a mistyped objective took effect

**Found by** a tester, with `half_of_a_mistyped_objective_holds.py`.

**How it showed.** In `HOLDUP_OBJECTIVES`, `latency=500 ms` was 500 s, `progress=5 min` was 5 s, and `backlog=10,000` was 10. Only the piece that was left over was named.

**Cause.** The text was cut at every comma and space, and each piece was read alone. Labels had the same mistake: `owner=payments,billing` routed to `payments`, and `tier=1 owner=x` silently made one label.

**Fix.** An item ends only where the next name begins, so a value is read whole or refused whole. Durations take a blank and the units' words. A comma is accepted only between thousands, and `backlog=10.000` is refused, since much of the world means ten thousand by it. Enclosing quotes, which a file of variables passes on, are taken off. The variable, the API, the command and the adapters' options all pass their text to this one parser. The command now joins the words that the shell has split.

**Elsewhere.** Sizes, the other durations and `synth`'s faults already refuse what is left over. Times did not: `--from 1723` was 1970 and a `--to` in nanoseconds was the far future (1551, part of 1869). Both are refused.

**Tests.** `ObjectiveTerms.AreReadAsPeopleMeanThem`, `NoPartOfAValueTakesEffect`, `NoPartOfALabelTakesEffect`, and four cases of `test_urls_and_dates_mean_what_they_seem_to`.

**Cost.** In `tier=1,a` the label `tier` no longer holds, as nothing tells a label with no value from a value with a comma. A label's value cannot hold ` b=c`.
