# Where the time goes at full size

Each question was written down before its cluster was started.

## 1. Do the launcher's faults work on separate machines?

A rival and packet loss strike a whole machine, so the rehearsal on one machine left them out. Twelve machines of one core are enough to tell, before 400 are paid for.

## 2. Between a fault's onset and its answer, where does the time go at the brief's size?

The brief's job has 400 workers at 150,000 events a second, each on a machine of its own. Real workers need a core each, so 32 cores cannot run it, and virtual ones have no clocks, networks or noise of their own. The answer decides what to speed up. It needs 400 machines of one core, three peers of four, and a reader.
