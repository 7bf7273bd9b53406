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
