# Logging a late window's steps

The one real job on about 1,000 machines had late reports from the start, and [nothing recorded why](unlanded/real-job-runs.md).

| option | why not, or why |
|---|---|
| Timings in the report | A replay must give the same bytes. |
| A histogram for each step | It names neither the window nor whom it waited for, and needs a scraper that ran at the time. |
| A line for each step | That is 30 lines a window, to be joined by hand. Whether they matter is known only at the end. |
| One line when the work ends, if it is late | Chosen. Sealing and publishing may be on different peers, so each has its line. Work that keeps failing writes one every 10 s. |

A job that waits out the grace in every window is always late, and one outage makes 2,000 jobs late at once. So each job has a ration of lines, and so has the peer. With the peer's alone, one such job would hide all others.

The first version did not name the holder that a slow fence had waited for, since the fence recorded only those that never answered. The simulation's logs showed fences of 1 to 2 s with no name, and the slowest holder is now named.

The log does not say why a source was late, or what a slow holder was doing.
