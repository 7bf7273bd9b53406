# 1632, 1700, 1633: vouches that were heard out of order

**Found by** fresh seeds of `simulate --reused` and `--elastic`, on work that has not landed. Later builds give those seeds other stories, so scripted tests hold the fixes.

| bug | how it showed | cause | fix | test |
|---|---|---|---|---|
| 1632 | A vouched process was neither counted nor listed. | A block was adopted, dismissed and given out again, and the adoption was taken for the new vouch. | An adoption is not for a vouch that was made after its dismissal. | `Coordinated.ABlockThatWasOnlyAdopted*`, `Roster.TheDismissalOfAnAdoptedProcess*` |
| 1632 | The same, with no reuse. | A late watermark had a dismissal and a later adoption, which moved the time from which the process was owed. | The adoption waits for its own window. | `Roster.AProcessIsOwedThough*` |
| 1700 | A process that had said goodbye was listed again. | Its coordinator's close was known in hindsight, and wrote the vouch off. An earlier watermark then stated it as standing, so the table forgot it as long past, and learnt it anew with nobody to answer it. | A word that the vouch stands also undoes the writing off. | `Roster.AProcessThatHasLeftIsNotOwedAgain*` |
| 1633 | A process that said goodbye while its coordinator was cut off was listed until it was dismissed. | The table kept nothing of a source that had left. | While a member is unheard and no coordinator is, the table remembers up to 256 that leave with no vouch. Each answers only a vouch that was made before it last ran, so it cannot answer for its block's next user. | `Roster.AProcessThatSaysGoodbyeBeforeItsVouchIsHeard*` |

The oracle too took an adoption for the same as any vouch of its block, and so refused the listing that the fix of 1632 gives. It now takes a block for reused if it is vouched for after its adoption's dismissal.

**Cost.** Up to 4 KB in the table of an elastic job, while one of its processes is unheard.
