# Skipping what needs no repair

After any restart, one peer listed every window of every job at all peers. That ran at about 400 windows a second, so each minute of 2,000 jobs' history would have cost five minutes before Healthy.

Most of those windows lack nothing. The list of windows now carries a digest of each slice, and the walk skips a window if whatever any peer has of each slice is on enough peers alike.
A third holder with part of a slice only sends that window the slow way.

With 1,830 windows on five peers, Healthy came 8.6 s after a restart and 11.6 s after a wipe, on a swamped machine. The run of the old code beside it did not finish, so the gain is not measured.
After a wipe the third or so of all windows that lost a copy still go one by one. Sharing those among the peers is the next step.
