# Default names

Two teams' `train.py`, or any two Dask clusters, had one name. The second displaced the first, whose straggler then went unnamed (1305). A name that the user gives must still be taken over by a new `run`, because the manual promises that for a redeployment.

## Options

| option | why not |
|---|---|
| The adapter adds a hash of the program's path | Every user's job is renamed, and the manual says that it is the script's name. Two runs of one script still collide. |
| The adapter adds the launch, as MPI's does | A relaunch loses its past. |
| A field of `Hello`, as first planned | The library would ask for the stream and the sealed slices of a job that is not its own until the reply came, and a goodbye or a launcher's word would have to be resolved too. |
| No record: choose from the jobs in the ledger | Two peers can disagree on whether the old launch runs, and split one launch between two names. |

Chosen: a request before the first hello, and one record for each default name. The record gives each launch its form (`train`, `train~2`), so the ranks agree whichever peer they ask.

## Whether the other launch still runs

The ledger cannot say, because a crashed job stays open for a minute. The peers are asked whether they have heard its processes, which ask for the time twice a second. If none has, the name is free at once. If one has, the new launch asks again, and after 2 s the two have been seen to overlap. Its events wait in its buffer meanwhile.

My first version lost a test: a launch that had only just claimed the name had been heard by one peer, which then died. A claim that is younger than the time in which every peer hears a source now counts as heard. Making others wait for it instead started a sweep of one script at one launch in 1.5 s, which another test showed.

## Whose past it is

Always keeping a form for its program would rename a job that is deployed to a new directory each time. Never keeping it would give one team's relaunch the other's baseline. So a name follows any launch until two have run at once, and after that each form waits for its program. Two unrelated programs that only ever run in turn still share a name and a past, as in 0.5.0.

## The script

`same_name.sh` gives both jobs `--job train`, which is a given name, so it shows the takeover that the manual describes. `test_default_names.py` replaces it, with two real PyTorch scripts, and holds the takeover too.
