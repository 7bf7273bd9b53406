# Readers that made reports late, exports over a hole, and minutes that the cluster missed

**Found by** the second tester of the operator's tools. The first had been noted, untried, by the author of the work that CI refused.

| how it showed | cause | fix |
|---|---|---|
| Twenty readers of `/reports` on each peer put reports 28 s behind. | Each connection has a thread that unpacks and compresses, so readers took nearly all of the cores from the analysis. | Readers do that work in turn, and so take one core of a peer at most. |
| `export` failed after 30 s with "no peer can answer", if its range began while a crashed job was silent. | Empty windows are whole whatever has been evicted, and evictions later than the range were not looked at. | The range's last window is then tried. The export gets the pin. |
| The same, after two lost disks were given up. | No peer knows what went with a disk, so every try ran into the same hole. | A peer remembers the last eight windows that failed to load, and asks about them too. The command's next try begins after the hole. |
| `export` of a crashed job, with `--last` or no range, gave 48 empty windows and not its pinned incident. The tester of these fixes found that. | Its silent minute never ages out, and so counted as the end of the range that is left. | What is left must have events to be preferred to a pin. `Export.OfACrashedJobIsItsPinOnceOnlyItsSilenceIsLeft` failed first. |
| For minutes in which the cluster was down, `why` and `incidents` said that the job was not running, and `why` could exit 0 across them. `reports` printed nothing, and exited 0. | Timelines did not mark a gap within a generation. | The timeline gives `unreported`. The commands treat that as they do what has aged out, and `reports` of an empty range is an error. |
| `analyze` refused an export that spanned such a gap of over an hour. | The guard against mistyped times applied to exports. | An export's gaps are skipped. A life that is far longer than its windows is refused in their place. |
| `top` left out a crashed job that was still paging, and the alert's `holdup why` answered for another job. | Only running jobs were in trouble. | `top` names it for the ten minutes that it pages. The alert says to give `--job`. |
| `analyze` listed 100 incidents of 138 in silence. `/latest` was not compressed above 32 KiB. The package lacked the changelog. | Oversights. | Each is mended. |

**Weighed and left.** A low priority for readers would have let one sleep with the report store's lock. Asking about every window before an export would hold back its first byte for seconds, in a long range.
So a browser's first download over an unknown hole still breaks off, and `export` gives up after three holes. A run that lay wholly in an outage cannot be told from none; the words now allow for both.
The first fix looked only within a generation. Its tester then showed an all-clear for a job that began in the outage, so a first report with `missed` now marks the gap before it too
(`Readers.AreToldOfARunThatBeganBeforeItsFirstReport`). `reports` still prints across such a gap without a word.

**Tests,** each seen to fail first: `test_many_readers_of_a_history_take_little_more_than_one_core`, `Export.DoesNotTakeAnEmptyBeginningForAWholeRange`, `Export.BeginsAfterAHoleOnceItHasRunIntoIt`,
`Readers.AreToldOfWindowsThatGotNoReportWhileTheJobRan`, `test_a_range_with_minutes_that_the_cluster_missed_gets_no_all_clear`, `test_an_export_across_hours_in_which_the_cluster_was_down_is_read_back`
and `test_top_names_a_job_that_crashed_for_as_long_as_it_pages`. The note of `analyze`, the empty range of `reports` and the package's changelog have none.

**Cost.** All readers of one peer together get reports no faster than one core unpacks them.
