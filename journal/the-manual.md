# The manual, written afresh

## The problem

The README of 0.5.0 had 2,917 words, most of them a table of known issues in the project's own terms. The 48 pages under `docs/` had about 70,000. A model that adopted the product from the manual alone needed 14 steps from several pages to watch one Flink job, and found no page that led through them. Three earlier attempts to edit the pages down had failed.

## Options

| Option | Outcome |
|---|---|
| Edit the pages down again. | Not tried again. |
| Write ten chapters and a reference from nothing, and move the rest beside the code. | Chosen. The chapters and the reference are under 20,000 words together. |
| Delete what does not fit. | Rejected. The adapters' limits, the formats and the checkers' rules are facts that somebody needs. |
| Generate the reports' fields from a JSON Schema, and the limits from a table of constants. | Not done. Neither exists, and the report's fields were being changed at the same time. Both pages are still written by hand. |

`scripts/manual.py check`, in lint, enforces the budgets, so that later features must fit.

## What is generated

Commands and settings come from `--help`, the client's calls from the comments in `holdup.h`, routes from `openapi.json`, and metrics from the source. Only marked parts of a page are generated, so that a page can also say what no help text does. The check that they are current needs the program, so it is a test and no part of lint.

- **Metrics from a scrape** were the first idea. An idle cluster's scrape lacks every series of a job or an incident, so the generator would have had to stage an incident and a standing finding. It reads names and help texts from the source instead, and a test checks that a real scrape has no metric that the page lacks.
- **Alerts from `rules.yml`** were generated and then undone. The thresholds are inside PromQL expressions, so the generated table said "JOB is held up" and not when. The table is written by hand, and a test checks that it names every alert.
- **Metrics in alphabetical order** read badly, because help texts such as "Events in those segments" refer to the line before. They are in the source's order.
- `openapi.json` lacks the route `/refused` and the parameters `outline` and `show`, so the page adds those by hand.

## What moved

- The notes on the judge, sealing, copies and placement were rewritten at about half their length. Each keeps the rule, its reason and its limits, and leaves minor thresholds to the code.
- The adapters' tables, the segment and wire formats, the ledger's remedies and the rules of the simulation and the fault checker moved nearly as they were, since they are specifications. They still use the code's names, which the glossary translates.
- Single runs of earlier engines are in [earlier measurements](earlier-measurements.md), and the README's table is in [the known issues of 0.5.0](bugs/known-issues-of-0.5.0.md).
- The changelog of 0.5.0 was rewritten for users. The older releases' pages were only split.
- Known issues have one paragraph each, because neighbouring rows of a table conflict when two branches each delete one.

## What was run

The tutorial's credentials, configuration file, `status`, agent and `why` were run against 0.5.0, with three peers on loopback addresses and a real Flink cluster. The packages, systemd, the firewall and Flink's own start scripts were not. The incident chapter's example is real output of a virtual job, and its commands for `incidents`, `export`, `analyze --html` and `accept` were run. That showed that `why` has four kinds of advice about a restart, where the first draft explained two.
