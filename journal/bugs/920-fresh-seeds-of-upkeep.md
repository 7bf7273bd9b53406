# 920 to 923: Fresh seeds of upkeep

**Found by** the simulation. Of 5,000 fresh seeds in five modes of upkeep, 14 failed. Another campaign added two.

| bug | seeds | cause | fix |
|---|---|---|---|
| 920 | `--fleet --upkeep 920000279`, `--placed-upkeep 940600171` | A peer that knew its disk to be hung stayed current until a save of reports had also taken 5 s. | It is no longer current once it saves on a hung disk. |
| 921 | `--fleet --chores 740000032`, 920000025 and seven more | The census was wrong. A peer that returned retired all that it held, and went on after windows that it had never held. Those were counted as deleted. | It compares what the peer held, twenty times as often. It excuses one last deferred report that is too old to keep. |
| 922 | `--fleet --chores 920000172` and three more | The check after a restore demanded a job's first report though full budgets had retired it. | A peer owes all from the first that any backup has, or from its own first if its budget is full. `--fleet --chores 920000821` had [another cause](922-923-a-give-up-and-a-full-disk-cut-history.md). |
| 923 | `--upkeep 940400052` | A disk that became nearly full shed 40 s of events at once, and the others' floor then rose by 13 s. | [It was fixed later](922-923-a-give-up-and-a-full-disk-cut-history.md). |
