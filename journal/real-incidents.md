# A benchmark of real incidents

Simulated faults show what their author expected. The aim was faults that really happen, with the answer known from outside holdup.

- **What is owed comes from the job.** A fault that a job with headroom absorbs is owed nothing, and a fixed table would punish the right
  silence. Each job logs its own outputs, and harm is measured against the seconds before the fault.
- **Machines are namespaces.** On loopback every process shares one set of TCP counters and one host name, so lost packets could not
  be placed. Each machine has a network namespace, a name, a core and cgroups. The kernel had no `netem`, so there is no added latency.
- **One job suffers a row of faults,** since Flink takes a minute to start and warm up. Each fault is exported with the calm before it.

## Wrong at first

- Packets dropped in the sender's own output hook are not lost: TCP is told, and sends them again at once. The victim showed 1
  retransmission a second and the others 13. They are now dropped where they arrive: 29 and 19.
- Two to four spinning rivals cost a job with headroom nothing. With the kernel's autogroups they all counted as one, and the spinner
  that was meant to run only when a core was idle took 42% of it. Each now has a cgroup with a stated weight.
- While the host was busy, the hypervisor took up to 62% of a core, and a healthy job's throughput halved. The right answer is then not
  known. The benchmark reads `/proc/stat` itself and leaves such a fault ungraded, and keeps the cores from idling, as waking one is what
  takes longest.
- The first answers were too narrow in three places, which the first grading of the new judge showed. A job that does not name its database
  can only be seen to be `blocked`; a frozen process whose last segments arrive in time is rightly `paused`; and a job that runs flat out
  does have a standing slowest stage. Of 324 owed windows the judge then had 279 right. I widened the answers, and changed nothing else.

## Results

Seed 1 gave 56 graded faults, about half of them recorded before the judge was finished and open to its tuning. Of 359 owed windows, 338 had the right
culprit (94%) and 329 the right cause (92%). No restart was needless, the network was never wrongly blamed, and one fault was split.

- 18 of the 21 missed culprits are Flink's. In most that I read, a backlog made one machine's fault read as more work for the whole stage.
- An MPI rank with more work is named, but its cause is `unknown`, as nothing counts its records.
- 47 of 624 healthy windows had a finding. Those that I read were a standing `slow_dependency` on Flink's source, a window or two at a time.
  These bundles were made by the older engine, so the judge began each with no past, just after the previous fault.

Seed 2, which nothing was tuned on, ran 11 faults on the C++ job flat out and on LAMMPS, with the new judge live: 66 of 70 owed windows had the
right culprit and cause, each fault was one incident, and none of 99 healthy windows had a finding. Three misses were a rival's, and one lost packets'.
