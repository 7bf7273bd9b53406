# 311 and 312: are they impossible to fix?

A tester, which is a model and wrote neither argument, read [the one for 311](../membership.md) and [the one for 312](108-111-121-another-ledger.md). It ran nothing. The core of each holds, but parts could be fixed at a price.

| bug | what holds | what could be done | price |
|---|---|---|---|
| 311 | A process that no peer has heard of cannot be told from none, and reports are final. | A second launch that is heard within the grace, but after a prompt seal, would be listed if every window waited the grace. | Every report would take 6.3 s, where it takes 0.3. |
| | | A process that starts and exits in an outage could leave a note on its machine, for another process of the job to deliver. | The library would write files, and a lone container would gain nothing. |
| 312 | Founders on empty disks, with the same command lines and no member in reach, cannot tell a first start from a later one. | An order to found could expire, or an option could forbid founding. | Both need a new setting, and the default would keep the bug. |

None of the three has been done. The first would make healthy jobs wait for a process that nobody has named, and the other two are new features.
