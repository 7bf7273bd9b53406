# Deploys and comparisons

A dearer version was found at once, but nothing tied it to the deploy, and nothing compared two launches.

## Where the version travels

It is in each source's statement, beside the launch and not in it. In the launch, a rolling deploy of an elastic job would have been two launches that refuse each other.
In every segment it would cost its bytes ten times a second for each worker. The sealer puts the version of most workers into the window's spec, so exports and replays have it.
Processes without one have no say, so that only Spark's driver needs the variable.

A report has the job's last change as a plain field, which the next report reads. The judge's past would have been the usual place, but a rescale and `holdup accept` both reset that.

## What counts as a change

A test of significance does not serve. With a few hundred windows on each side, any two launches differ significantly, as no two JVMs compile alike. So a change must also be large, and matter to the job.
The medians are of blocks, and not of single windows, since an operator with long runs finishes no record in most windows.

## On a real Flink job

`bench/flink/deploys.py` deploys one job five times for 20 s, in fresh JVMs on two busy cores. The last two have twice the computing and twice the services' delay. Every pair is compared.

| trial | equal pairs with a change | dearer pairs found | their factors |
|---|---|---|---|
| with five times the present computing, which overloaded the cores | 0 of 4 | 5 of 6 | 1.27 to 1.56 |
| as it is now | 0 of 4 | 6 of 6 | 1.47 to 1.70 |
| again | 0 of 4 | 6 of 6 | 1.73 to 1.86 |

The factors are under 2 because each record also waits for a core and for loopback, which did not double.

The dearer deploy's finding named the deploy in only the first trial. Standing findings were left out, as nothing is known of their beginning. In the third trial the incident began a second after
the deploy, so it must have been a standing one. A standing finding now names the change if its evidence is a comparison with the job's past. That was not tried on Flink again.
