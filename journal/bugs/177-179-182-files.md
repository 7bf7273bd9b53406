# 177, 179 and 182: files that were read in part, spoiled, or refused

**Found by** the model that read holdup against zlib (177), and the testers of the commands and of the client (179, 182). The huge number was found by the second tester of the operator's tools.

| bug | how it showed | cause | fix |
|---|---|---|---|
| 177 | `cat` of a gzip file and a plain one gave a quarter of the events, and exit 0. | `gzread` ignores whatever follows a member, and keeps no trace of it. | `Input` drives `inflate` itself, and refuses anything after a member but another, or zeros. |
| 179 | `feed --acks` appended to an export or a trace. | A list of acknowledgements was known by two fragments anywhere in 256 bytes. | Its whole first line must match. A compressed list is refused too, as plain lines would have been appended to it. |
| 182 | `analyze` refused exports of large jobs, of jobs with many operators, and of one that sent to a worker it did not have. | The reader's limits for a plain trace were applied to exports. | An export may have a long first line and 65,536 operators, and the workers that its events name are not counted. |
| new | A trace with a 128-bit trace id in an unknown field was refused. | simdjson refuses the whole line. | Such a line goes through the other JSON parser first, which makes the number a real. |

That last fix brought a crash, which the next tester found: the second parser writes a line out recursively, so a huge number beside 200,000 brackets overflowed the stack. Only lines with under 1,024 brackets take that way now.

For 182 the proposal was to split the previous report over several lines. That would have changed a released format, and left the exports that exist unreadable.
`feed` now refuses an export with more operators than one process can name, where it would have dropped the names.

**Tests.** `JsonlReader.ReadsEveryGzipMemberAndPassesOverNothing`, `JsonlReader.PassesOverAnUnknownFieldWithAHugeNumber`, `Bundle.IsReadBackAsJsonLinesPastTheLimitsOfAPlainTrace`, and three cases of `test_it_refuses_to_destroy_a_file`.

**Cost.** Lines with huge numbers are parsed three times.
