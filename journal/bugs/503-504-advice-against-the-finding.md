# Advice that goes against its own finding (503, 504)

**Found** by testers, which are models, with two stragglers in `synth --virtual` and with `answers/page_names_unsure_host`.

**503.** With two slow workers, the advice about one said to leave the other alone, as "it is only waiting". Each does wait for the other, and the sentence
looked only at the chain of waits. The verdict now lists every worker that is a suspect for its own work, named or not. The sentence is left out for those, and for the rest of their processes.

**504.** The page for a `machine_unsure` finding said "Check proc-3 on host-3". The metrics left out the `host` label, but quoted the advice, which always gave the place in full.
The advice of such a finding now names the process alone, or the worker if the process's name holds the host's.

**Tests:** `SameWork.OfTwoSlowWorkersNeitherIsLeftAlone` and `SameWork.TheAdviceNamesNoHostWhileTheMachineIsUnsure`. Both fail against the release. The fixes cost nothing.
