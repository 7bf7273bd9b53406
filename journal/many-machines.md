# Runs on many machines

Each question was written down before its cluster was started.

## 1. Does one job of 16,384 workers get whole reports within 2 s at 330M events/s?

On eight cores of one machine, six peers and the load together managed 16,384 workers only at 8M events/s, with reports 5 s late. Generating the full rate alone takes over 20 cores.
So one machine cannot say whether the design is the limit there, or the cores. Twelve peers and sixteen machines for the load, with four cores each, should be enough to tell.
