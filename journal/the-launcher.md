# The launcher leaves its command alone

## The problem

0.6.0's launcher passed on every signal that did not come from a terminal, did no job control, and waited 2 s for the cluster (1850). It knew only its own child's status, and only when that child ended (1810).

## Become the command, or stay its parent?

The obvious cure is to `exec` the command and let a second process watch. Signals, terminals and statuses are then right by construction. It was rejected by reasoning, and not built, for three reasons.

- **Nobody would see a signal that the command handles.** A program that takes SIGTERM, cleans up and exits with 1, or is killed after its grace, would page. 0.6.0 promises that it does not.
- **Before Linux 6.15, only a parent reliably learns a status,** and SIGTERM against SIGKILL is the whole question. So most machines would need the parent anyway, with all of 1850.
- **A container's first process** takes the watcher with it, so it needs the parent too.

| another way to see a signal | why not |
|---|---|
| `ptrace` | A debugger or py-spy could no longer attach, and containers often forbid it. |
| A `signalfd` in the library's thread | It races with the thread that handles the signal, and torchrun does not load the library. |
| An `epoll` of a `signalfd`, made before the `exec` | The watcher is woken, but cannot learn by which signal. |
| Tracepoints | They need privileges. |

So the launcher stays the parent, in one mode on every kernel, and imitates what it must.

## Each signal once

A signal does not say to whom else it was sent. A witness in the command's process group and control group gets whatever is sent to either. The launcher holds each signal for 0.2 s, and drops it if the witness had one too. It counts, so that a group's signal does not swallow a later one to the launcher alone. The witness shows the command's words and not the launcher's, so `pkill -f` finds it exactly when it finds the command.

Giving the command a group of its own was rejected again: it does nothing against systemd, and takes the terminal from the rest of a pipeline.

**What is left.** A sweep that takes over 0.2 s, or that names just the launcher and the command, still doubles. One that picked processes by their executable found the witness and not the command, which [is mended](bugs/2116-2094-a-bad-label-and-the-witness.md).

## Job control

The launcher suspends itself when the command is suspended. The witness does the reverse, by looking at `/proc` four times a second, since nothing announces a parent's suspension. It also continues the launcher if only the command is continued, or else `kill -STOP` and `kill -CONT` on a rank would leave its launcher asleep for good.

A command that makes its own group, as `timeout` does, is lent the terminal. The first version then kept Ctrl-C from the rest of a pipeline, which a test showed, so the witness passes it on.

## When to wait for the cluster

Never waiting loses the word in any container, where the launcher's exit kills the reporter. Always waiting changes whom mpirun blames. So the launcher waits only if the cluster was answering and the word matters. A declared job's crash pages by its silence, so it is told without waiting.

## What supervisors send

| supervisor | a stop | source |
|---|---|---|
| torchrun | It passes SIGTERM, SIGINT, SIGHUP or SIGQUIT to the ranks, kills them after 30 s, and exits with 1. | `elastic/multiprocessing/api.py`, and runs |
| mpirun 4.1 | SIGCONT, SIGTERM and SIGKILL to each rank's group. At a second Ctrl-C it exits after only the SIGCONT, and the ranks die of SIGPIPE. | `strace` |
| srun | Ctrl-C is SIGINT and then a forced end. SIGTERM and SIGHUP become SIGKILL. | `src/srun/signals.c` |
| systemd | SIGTERM and SIGCONT to every process of the service, and SIGKILL later. | `systemd.kill(5)` |
| YARN | SIGTERM, and SIGKILL 250 ms later. | `YarnConfiguration` |
| the kubelet | SIGTERM to the first process, and SIGKILL after the grace, also for a failed liveness probe. | recalled, and not checked against its source |

Three endings cannot be told apart from inside. YARN's kill for memory and a failed liveness probe are the same signals as an operator's stop. A SIGTERM to `srun` is the same as the loss of the machine. A SIGTERM to torchrun's own id that every rank ignores seemed the same as a kill for memory, until [torchrun was asked](#a-word-that-can-be-amended).

I first took mpirun's second Ctrl-C for a SIGKILL, as the tester had, and excused only that. The script still paged, and `strace` showed the SIGPIPE. Excusing every end after its SIGCONT would hide `MPI_Abort`, so the rule is that mpirun has also gone.

## A job that grows

Telling of torchrun's stops at once was not enough: the judge still counted three launches in a minute each as a crash loop. Taking every stopped launch for a handover would have silenced a loop of failed liveness probes. Now a launch with more workers than the last is no restart, and does not reset the count either. No loop can grow for ever, and a node that keeps leaving and returning counts once for each round.

## Whose status counts

"Each process by its own status" was the first idea, and is wrong twice.

- When one rank is stopped, the next may fail on its closed connection. So the first rank to go decides for its launch.
- A Python parent that crashes stops its children with SIGTERM and exits with 1, exactly as torchrun does when it is stopped. They differ in that torchrun handles SIGTERM, which `/proc` shows. A parent that handles SIGTERM and also crashes in that way still reads as a stop.

## A word that can be amended

The rule above excused too much (2113): any EXIT trap makes bash handle SIGTERM. Now a command's failure is a failure, unless a signal came from outside it. Two things were needed to keep the fixes of 1810.

**A rank's stop is still told at once,** or each rescale would count as a crash. So the launcher must be able to take it back.

| option | result |
|---|---|
| Hold the word until the command ends or launches again | The job is down meanwhile, and a growing job's rendezvous add up to a page. torchrun may also try for ten minutes. |
| Speak as the job's manager | That word is about a launch and not a process. It would stand for a minute against a relaunch with the same `run`. |
| Restate the lives, as for an end that is taken back | `terminated` outranks `failed`, and the launcher has lives only of a closed handle. |
| A second stop for the same source, marked by its `status` | Chosen. It cannot touch another process's lives, needs no new field, and works both ways. It opens a closed job, as a manager's word does. A 0.6.0 peer should take it for the stop of a source that has left, which was not run. |

**torchrun's own id.** Stopped by it or failing, torchrun sends its ranks SIGTERM and exits with 1. But it writes its exception to `TORCHELASTIC_ERROR_FILE`, which is its documented word to a scheduler, and that names the signal and its own id. This also excuses ranks that it had to kill after 30 s. My first thought was to believe any such file, but under `timeout` or an EXIT trap torchrun has been signalled too. So it counts only if the id is the command's. A memfd would have needed no directory, but torchrun removes the file before it copies a rank's error there.

**`trap 'kill 0' EXIT`** kills the script, so its status is lost whether it failed or not. Calling that a failure would page every healthy run of such a script. So only the processes that the sweep cut short have failed.

**What stays.** A SIGTERM to `srun` is SIGKILL for the whole step, with the launcher, so it pages like a lost machine. YARN's kill for memory and the kubelet's (1808) are signals from outside, like every ordinary stop there. Paging for them would page every stop under those managers.

Run once each with real torchrun: SIGTERM or SIGHUP to its own id, also after a script's `exec` and with ranks that ignore it, paged nobody. A lost store, `timeout` and a SIGTERM to one rank paged. So did a script that failed 75 s after it had stopped its job.

## What was run

Ten forms of the testers' scripts fail on 0.6.0 and pass now, and so do their controls. With the cluster down, mpirun's status changed in 9 of 9 launches before and in none now. systemd's stop killed 6 of 6 Dask schedulers before and none now. The slow Ctrl-C of torchrun showed on 0.6.0 in one run of two: in the other, torchrun ended after a second.

Nineteen endings from `test_run.py` have the same results with a 0.6.0 library. `stopping_torchrun_pages` passed once with `PIDFD_GET_INFO` refused by a seccomp filter. No older kernel, Slurm, systemd, YARN or Kubernetes was run.
