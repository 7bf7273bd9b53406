# 1860: early answers confirmed a bystander while a frozen machine stopped the job

**Found by** a model that ran the main job on 400 machines, and by a tester on one machine (`early_answer_restarts_a_bystander.py`). For five windows the early answer named a noisy machine, and twice said to move it. The reports of the same windows named the frozen one.

**Cause.** There were three, and each alone gives a wrong answer.

1. A quiet process counted as only late if anyone still received from it. On 400 machines, a slow receiver took four seconds to read what the frozen worker had sent.
2. With nobody silent, the earlier lead stayed the verdict. A straggler that is named clears the job's halt, as outputs may wait in its queue, so the answer gave 74% of the usual throughput beside no output.
3. Only findings about the network, and `unexplained`, were held back for a missing worker.

**Fix.** [One file now says what a silence explains](../who-may-be-blamed.md). A quiet process whose silence began as the job halted is the root, whatever still arrives from it. While a new silence may explain a loss, no tested finding gains confirmation, and an early answer tells of the silence in place of a lead.

**Tests.** `Blame.AFrozenWorkerThatHaltsTheJobIsNamedEarly*` and `Blame.ALossThatBeginsBesideASilence*` failed without it.

**Cost.** A real straggler that begins within ten seconds of another process's cut is confirmed later: by up to 2 s if the cut-off process sends messages, and by up to 10 s if it only receives.
