# 62, 65, 71: the manual disagreed with the product, and CI never checked the ten seconds

**Found by** the model that collected the older bugs from the journal, the manual and the tests.

| bug | how it showed | cause | fix | test |
|---|---|---|---|---|
| 62 | A cluster whose certificate named `*.example` failed its checks of host names, though the guide said that this covers a domain. | Browsers and `curl` refuse a wildcard with one label after it. The guide's own example had one. | The guide uses `*.prod.example` and says why. A peer checks at its start that the certificate names it, by etcd's rule. | `Certificate.NamesItsHostsAndOneLabelBeforeAWildcardsDomain` |
| 65 | The limits allowed only Flink 2.2, the changelog had an old delay for a job's last report, and FetchContent did not optimise the recorder. | Pages were not rewritten with the changes that outdated them. | The product was right each time, so the pages changed. The main figures of speed were [measured again](what-the-fixes-cost.md); the others name their commits. | None: only text changed. |
| 71 | CI played a fifth of the fault scenarios, all without limits on time. | The limits of 3 s fail on shared cores, so they were all switched off, the promised 10 s with them. | The quick scenarios are held to 10 s. The long ones were played in [the last check](the-last-check.md). | `test_the_promises_hold` |

**Cost.** None in the product. A CI machine so starved that a report takes over 10 s now fails the build.
