# 1882, 1332, 1562: the largest job was late, partial and shed

**Found by** benchmarks that models ran on 0.6.0 and on the unlanded work. [The design](../the-largest-job.md) has every run.

## 1882: sometimes slower than 0.5.0

**How it showed.** `bench/load/run.py --workers 16384 --rate 4000 --peers 12 --duration 26 --segment-bytes 2GB --upset kill` took 2.0 s a report and over 5 cores in two runs of three, and the load lost its pace. 91d9e291 had taken 1.2 to 1.4 s and 4 cores.

**Cause.** No change to the peers had made them slower. Run in turn, 91d9e291's first ten reports took 1.0 to 2.0 s, ab6f0911's 0.8 to 2.1 s, and those of c96dcd88 0.7 to 1.4 s. The slow runs were those in which the *load* fell behind. It chose its threads by events alone, so with this many workers each of nine was three quarters busy, and a slightly slower host tipped it over. A window that is late then draws early answers, which analyse it a second time. Three more runs of ab6f0911 with no disk showed the bug itself: 1.5 and 3.2 s with 5.0 and 5.6 cores where the load lost its pace, and 0.9 s with 4.2 where it did not. The early answers are the likely further cores: one profile of a lagging run had more time in the drafts' roll calls than in the seals'.

**Fix.** The virtual job counts 2,500 events a second for each worker, which gives it 14 threads. The reports' own delay was mended apart from that. There is no test, as it depends on real cores. The benchmark shows it.

## 1332: partial reports when a peer dies

**Cause.** Not the death. The job writes 600 MB a second, and the twelve peers shared one disk. That disk took 1.9 GB a second for about its first 8 GB, and then 450 MB. From then on a write took 25 to 80 ms in place of under 1 ms, so the job shed, as it should. That moment comes after 10 to 20 s, and the peer dies at 13 s. The fence's copies and the incident's pin come on top, so in four of twelve runs it was the very window of the death. One run was stuck before the death, and one with no pins shed too. With the peers' directories in memory, the runs on a quiet host had no partial report.

**What the death does cost.** A lost publisher was left its window for a head start of a second after it had been missed, which covered its adding up and judging. It now claims the window through those steps, and the head start is a quarter as long. That change and `LargestJob.TheNextPeerTakesAWindowUpSoonAfterItsPublisherIsMissed` come from the unlanded work.

## 1562: shedding on idle peers

**How it showed.** On 48 machines, a stream of 16,384 sources ran whole at a steady 3 s a report. One window took 5 s, and the job shed to its end with no gain in speed.

**Causes,** both in `Pace`:

- It took a report's delay to be in proportion to its slices, so it expected 0.9 s with three. The same 3 s then passed for a queue, and no slice came back. The proportion is a bound only for *more* slices. `Pace` now keeps a bound for each number of slices, and a report that is seen with more slices bounds one with fewer by its own delay.
- Lateness was excused up to its least, just after a report. With three windows under way, it rises by a second before each report, and that counted as lost ground. So such a job had 2 s of margin, where a quick one has nearly 3 s.

**Tests.** `Pace.GivesAllSlicesBackIfReportsTakeAsLongAsTheyDidWithThem` and `Pace.ShedsNothingForOneWindowThatTakesTwiceAsLongAsTheOthers` play that story. `Pace.ShedsIfEachReportOfADeepPipelineTakesLongerThanTheLast` holds that such a job still sheds when it must. It was not run on machines again.

**Not chosen.** Asking whether the peers' cores are idle: [idle time means little on a shared machine](../shedding.md). Asking that two reports be late: a sudden deep overload would then wait for the limit of 7 s.

**What is left.** A job whose reports always take over 4 s, or whose very first takes over 6 s, still sheds. It then takes about 15 s to get its slices back.

## 2170: the benchmark miscounts a hot key's events (open)

With `--fault skew` and thousands of workers, `bench/load/run.py` fails its count of events, because it stops following before the hot worker's last window. No event is lost. It should also wait for that count.
