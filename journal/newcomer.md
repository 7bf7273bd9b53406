# A newcomer follows the manual

I had read nothing of holdup but `README.md` and `docs/`. The aim was a watched Flink job on three peers with credentials, and then an incident explained from the manual alone. The build was 9d1099da.

## From nothing to a report

Seven network namespaces on a bridge stood for three peers, a JobManager and three TaskManagers. The job was my own, on Flink 2.2.0: a sequence, a keyed map that hashes, and a sink, flat out.

Every step of Getting started that I ran worked the first time. `holdup status` said `Healthy` 6 s after the peers started, each TaskManager logged the promised line, and `why` answered about 10 s after the job's submission.

I did not test these: `scripts/build` and `scripts/package` (I built the two targets that were needed), installing the package, systemd (I ran the unit's command, with the manual's `peer.toml` and other directories), host names (I used addresses), the web page, and `env.java.opts.all`. conda-forge's Flink has no start scripts, so I gave `-javaagent` to the JVMs directly.

## The incident

A script drew one TaskManager without showing me which, and ran three spinning processes on its core for 22 s. So I knew the kind of fault, and not its place. After 17 s the report began:

```
Slow worker: price (3/3) (worker 5) in 10.77.0.5:44535-201fff on 10.77.0.5; a restart may help
orders at 2027-01-10T05:40:38Z (0.8 s ago); going on for 34 s
complete: all 9 workers

Health: slower: throughput 58% of usual
Lost:   40% of the job's time, 24 s in this incident
Gain:   a fix would give about 1.6x the throughput
Cause:  competition for its CPU
```

**My explanation, by the manual's four questions.** The report is current and complete. The job is harmed, and does 58% of its usual work. The cause is the third subtask of `price`, in the TaskManager on 10.77.0.5. It waits for a core for 77% of the time, which suggests three equal rivals. The source is only a victim. The finding is confirmed, so move that TaskManager or remove its rivals.

**What had been done.** Three spinners ran on the core of the TaskManager on 10.77.0.5. The place, the cause and the action were right, and a lead had named the place 3 s after the onset.

The times were wrong, and the manual gave me no way to notice. The fault began at 05:40:22, but the report says that it has gone on for 34 s, and `holdup incidents` has it begin at 05:39:58. Of its 24 lost seconds, 17 were healthy ones.

## What stopped or misled me

Nothing stopped me.

| What misled me | What was done |
|---|---|
| The first answer about my healthy job was "Slow operator: the whole price stage", with `Health: fine` and "Lost: 17 s in this incident". Getting started did not say what a healthy answer looks like. | It now does. The lead and its "lost" time are the product's, and are open. |
| The real fault was then joined to that lead's incident, as above. An engineer would look for a change at the wrong time. | Open in the product. |
| The lines `Gain`, `Cause` and `Where` were not in the chapter on incidents, and `held percent` was nowhere in the manual. | The chapter now explains them. |
| The gain was given as 1.6. Throughput went from 58% of usual in the fault to 119% after it, which is 2.1. The usual was probably learnt while the JVMs warmed up. | Open in the product. |
| The manual and `find-flink`'s own message allow a `FLINK_HOME` of 2.0 to 2.4, but the script refuses a directory with `flink-dist-2.3.0.jar`. | Open in the script. |
