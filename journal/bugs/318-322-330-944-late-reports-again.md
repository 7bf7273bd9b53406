# 318, 322 to 330 and 944: late reports, looked at again

A developer (a model) went through these on one busy machine.

| bug | what was tried | now |
|---|---|---|
| 318 | Hundreds of fresh seeds of `--fleet --placed-upkeep` all ended. The old commit was not built. | It does not show, so it has no expected failure. |
| 322 | It needs many machines. [941](941-questions-pushed-each-other-out.md) makes a window wait for a peer, and [321](321-624-943-when-shedding-begins.md) made one slow moment start shedding. | It is not known whether either was its cause. |
| 323, 324, 325, 327, 328, 329 | They were not run again. | Open, as before. |
| 330 | In a simulated fleet, a wiped peer was ready after 4, 14 and 35 s, with about 20, 120 and 330 s of history. One peer repairs all windows, and rests half of the time. No defect was found by reading. | It needs faster repair. `Fleet.AWipedPeerIsReadyInSecondsHoweverLongTheHistory` is the expected failure. |
| 944 | The new `simulate --stalled` found it in 2 of 12 seeds. With stores of 16 s, a stalled job makes its neighbour's reports late or partial for some seconds. Probably it has taken more than half of the store before the neighbour has a history to protect. No fix was tried. | It was [fixed later](944-a-stalled-neighbour.md). |

**A date that jumps two days ahead** did not stop a running job's reports, on real processes. That was tried with the peers' dates alone, with the job's too, and with `synth`. The job expired, and had complete reports in a new generation within 2 s. TLS and fleets were not tried.
