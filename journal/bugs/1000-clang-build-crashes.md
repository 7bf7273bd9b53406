# 1000: a build by Clang crashes as it writes a segment

**Found by** the lead (a model), on running `scripts/fuzz`. Seven of its nine targets stopped at their first inputs with a misaligned load. So the fuzzers had not run since that code was written, and 2a8abeb7 has the bug.

**How it shows.** With `column.cpp` compiled by Clang 16 at `-O2`, a program that writes a column dies of a segmentation fault. The library writes columns inside the job, so a job that builds the library with Clang would crash. GCC's builds, which are the packaged ones, are not affected.

**Cause.** `sample` read a table at odd addresses through a vector type that was declared with `using` and `aligned(1)`. GCC lowers the alignment of such an alias, and Clang does not.

**Fix.** It copies the bytes with `memcpy`. The only other vector alias, in `summary/sequence.cpp`, reads arrays that are declared aligned.

**Test.** `tests/e2e/test_clang.py` compiles that file with Clang's check of alignment. It failed before the fix. Nothing else in CI is compiled by Clang.

**Afterwards** each target ran ten clean minutes, on crowded cores:

| target | inputs |
|---|---|
| `frame`, `codecs` (before the fix, which they do not reach) | 5,238,484 and 1,146,481 |
| `store`, `trace`, `segment` | 249,529, 133,991 and 97,471 |
| `bundle`, `torch` | 38,771 and 16,008 |
| `spark`, `engine` | 1,468 and 1,054, which is too few to show much |

**Cost.** It was not measured. A copy of a fixed size is an unaligned load.

**Wrong guess.** I first took it for a false alarm of the sanitizer, since the attribute was there.
