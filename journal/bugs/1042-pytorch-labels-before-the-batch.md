# 1042: a vector of labels hid the length of a PyTorch batch

**Found by** a developer, looking for the mistake of [1005](1005-1040-dask-input-that-is-partly-measured.md) elsewhere. With labels before the tokens, a batch of 200 tokens had 4 records,
so longer sequences would seem to be the same work. No live job was run to see the verdict.

**Cause.** Only the model's first tensor was measured.

**Fix.** The search goes on to the first tensor with several dimensions. I did not take the largest of all, as an attention mask grows with the square of the length.

**Test.** `test_a_vector_of_labels_does_not_hide_longer_sequences` failed before.
