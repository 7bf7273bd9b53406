# Teams, history and summaries: the work of c6c8c55e

`teams-and-history.bundle` holds work that followed 0.6.0 and failed CI twice, as 2583747d and c6c8c55e. It did not land afterwards, because 0.7.0 takes only fixes.

Its own commits are lost. What survived was a checkout of its last state, so the bundle has one commit on top of ab6f0911. Its tree is e3f1c5c7, which was checked by fetching the bundle into a new repository that had only ab6f0911. c6c8c55e itself was no longer there to compare with, but the tree has that commit's last tests and journal entries.

```sh
git fetch journal/unlanded/teams-and-history.bundle refused:teams-and-history
git diff -M ab6f0911 teams-and-history
```

## What it holds

| part | its entry in that tree's `journal/` |
|---|---|
| Teams, with credentials and limits | `teams.md` |
| Small reports, packs, the archive and `holdup backup` | `small-reports.md`, `archive.md`, `losing-no-history.md` |
| `summary`, `what-if`, `hosts`, `dependencies` and `jobs`, and the page's screens for them | `what-if.md`, `what-jobs-share.md` |
| A tarball and a wheel that run on old systems | `a-release-that-runs-anywhere.md` |
| Speed for very large jobs, many small jobs and Dask | `one-large-job.md`, `small-jobs-cost.md`, `dask-cost.md` |
| The field's usual names for about thirty things, and types for time | `renaming.md` |
| Fixes to the judge, the adapters, admission and the roster | `bugs/README.md`, from 1500 on |

**The renaming was not taken.** It could be checked as a pure renaming only while it had commits of its own. In the one tree it is mixed with the features in some 1,400 files. So the fixes are ported by hand to the old names, and `renaming.md` in that tree is the key. A ported fix keeps its number, and has a file in `journal/bugs/`.

## Its known faults

- It calls itself 0.6.0, with engine 8 and format 5 of etcd's records, and changes all three in place. Those versions are now released, so it needs new ones, and migrations.
- CI failed on `test_the_threads_that_feed_python_and_pythons_own_count_as_work`, which wants over half of a real core.
- Its features have these open bugs: 1563 (a team's limit is counted as an overload), 1672 (a missing archive directory is made anew), 1673 (early reports are missing after a restart), and 1690 (one team's refused jobs delay another's admission). What-if was 50% off at worst.
- It has nearly all the bugs from 1801 to 1884, which were found in ab6f0911 afterwards.
- `mixed_in_zones`, its largest fault scenario, passed only on quiet cores. The soak's `faults`, `tsan`, `files`, `fuzz` and `drills` were never run on it.
- Four of its changed tests are looser than before, as its `second-reading-of-changed-tests.md` lists.
- It adds 13,000 lines of source, and five files have over 500 lines.
