# 1240: a PyTorch job with an optimizer for each weight ran several times slower

**Found by** a tester of clients, which is a model. A job that steps one optimizer for each of 384 weights inside its backward pass ran over three times slower under the adapter. It compiled nothing. c4b2879c caused this.

**Cause.** The adapter notices a compiled step by its change to the weights. So that an ordinary step is not noticed twice, it read the weights' versions after each, and did so for all optimizers. The work grew with the square of their number.

**Fix.** After an ordinary step, only that optimizer's weights are read. I rejected two other fixes on paper. Reading nothing would miss the first compiled step after ordinary ones. Reading only a few optimizers would miss every compiled step of the others.

**Test.** `test_the_work_of_a_step_grows_no_faster_than_the_number_of_optimizers` counts the adapter's calls. Before the fix, it counted 2,475 for 16 weights and 30,955 for 64.
The tester's script passed twice, on shared cores. A step took 127, 148, 171 and 176 ms alone, and 211, 135, 178 and 194 ms with the adapter.

**What is left.** Once a job has compiled something, all optimizers are read as each pass or batch begins, which takes 0.9 ms for 384 of them. That adds up in a job that trains hundreds of small models in turn. Making an optimizer also walks the list of the others, once.
