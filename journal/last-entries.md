# The last entry into a large collective

## The problem

A path that comes out of a collective goes on in the member that entered last. The walk found that one by reading every member, at each hop, on one peer, and slice after slice. The `training` shape hid this, as its layers meet in groups of eight. The new `sharded` shape has all ranks in every collective. In a split job the walker also had to pull every segment.

## The design

The survey's second step now finds the last entry of each collective of a group with over 64 members. Each part does so among its own workers, and the walker keeps the latest. The ten slices and their parts work side by side, where the walk cannot.

It differs from the study's prototype in four ways.

- It has a bound of 8,192 collectives a slice, past which the walk reads the members as before. Whether the bound is passed does not depend on how the slice is divided.
- A question holds only the worker, and the walk looks the entry up there. So a malformed question cannot name a phase that does not exist.
- If over 64 workers are each in too many groups to list, every group counts as large.
- It does not depend on whether the slice is sampled.

## Results

`engine_bench --seed 7`, once each, on a busy machine, with the threshold raised out of reach for "before". The times are CPU milliseconds for a window, and the reports' digests are the same.

| job | walk before | walk after | all ten surveys before | after |
|---|---|---|---|---|
| `sharded`, 16,384 ranks at 400 events/s | 1,000 | 1.0 | 430 | 870 |
| `sharded`, 4,096 at 4,000 | 445 | 1.4 | 140 | 440 |
| `training`, 4,096 at 2,000 | 58 | 63 | 126 | 130 |

`split_bench` for 4,096 sharded ranks pulled 9 MiB, which was every segment, and now pulls under 1 MiB.

So much of the work has moved and not gone: the surveys open each member a second time, and decode its entries. That is divided by ten slices and by the parts. Finding the entries in the first step, which has each timeline open, would save the second opening, but it cannot know yet which groups are large. It was not tried.

`Split.AWalkThroughALargeGroupPullsOnlyThoseThatEnteredLast` closes bug 1333.
