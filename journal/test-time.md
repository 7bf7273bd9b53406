# Fitting every check on two cores

**The problem.** The full run builds the tree three times and lints it once, and must finish within 90 minutes on two cores.
File by file, on a heavily loaded 32-core machine, clang-tidy took 45 CPU minutes and the ThreadSanitizer build 25. The optimised build's
steps added up to 40 minutes, and the AddressSanitizer build had reached step 145 of 307 when the ThreadSanitizer build was at 212. With
the tests themselves that left no margin. All figures here are single runs under such load, so they overstate a quiet machine.

**Where it went.** One small command, `why.cpp`, was timed in several ways, in CPU seconds:

| | s |
|---|---|
| parse only | 4.7 |
| `-O1` · `-O3` | 10.1 · 14.5 |
| ASan and UBSan at `-O0` · `-Og` · `-O1` | 14.4 · 15.3 · 25.5 |
| clang-tidy with one check · with all | 6.0 · 19.0 |

Nearly all of that is CLI11, nlohmann-json and the standard library, again for each file. clang-tidy's profile was flat: its
dearest check took 15%, so dropping checks would have bought little.

**Options.**
- *Precompiled headers* were not built. They save the parse, a fifth to a third, and nothing of clang-tidy's matching.
- *Sanitizers at `-O0`* save 40% of the compile, but the tests run clusters in real time, and the engine's cases already took
  two minutes under ThreadSanitizer at `-O1`.
- *Unity builds* share the parse, the instantiations and the matching. Chosen. Lint fell to 21 CPU minutes, and to 14 once the engine had joined in on a quieter machine; the whole `tsan` stage,
  tests included, took 16.

**What it cost.** About twenty private names clashed and were renamed, and each command got a namespace. The shared library failed to
link once, because `api.cpp` is in the static library too and its unity object was now always pulled in. Two clang-tidy checks
are about a single file, so they get a second pass, over only the files that could break them. The optimised build still compiles the
libraries file by file, which keeps a missing include visible and the measured code as it was.

Limiting the builds by load average (`ninja -l`) was tried and dropped: other programs' load made the build serial.

**What the sanitizers found.** One report: the ledger tests' bridge from a thread to the loop shared an exception through `std::promise`.
Its reference count lives in the uninstrumented libstdc++, so ThreadSanitizer saw the last owner's free as a race. The peer had the same
bridge. Both now use `wire::run_blocking`, which hands over the error's text. A peer's report used to go only to its log, where no test looked.
