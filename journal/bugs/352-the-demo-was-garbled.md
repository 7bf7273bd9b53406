# 352: the README's first command failed

**Found by** the newcomer's check (a model), which typed `scripts/demo` in a fresh clone and got the usage line.

**Cause.** In fe2d99db, clang-format was run over every file in `src/synth`. It takes a file with no extension for C++, so it rewrote the shell
script `demo-job`, first line and all, and the rewritten file lost its run bit. ShellCheck then stopped seeing the script, because lint chose
scripts by their first line. No test ran a demo.

**What else that commit damaged.** Nothing. Its only other files that are not C++ are Python and Markdown in other folders, and this is the only
file in the history that ever lost its run bit.

**Fix.** The script is restored. `scripts/format` gives each formatter only its own kinds of file. Lint now chooses scripts by their names,
and demands that each is executable, so damage can no longer hide a script from it. clang-format 16 has no list of files to ignore, so a run
by hand can still garble a script, but lint then fails. A new stage, `demos`, runs each demo that the README names, each on its own cores.

**Tests.** `tests/demos/test_demos.py`, and lint's checks `shell` and `runnable`. All three failed on the garbled file.

**Cost.** The six demos took 306 s one after another on four busy cores. On 32 cores, four run at a time.

**A wrong guess.** Not every program with no extension is a shell script: `simulate-mutants` is Python, and ShellCheck refused it.

## 540: lint failed on a fresh machine

A tester (a model) found that clang-tidy needs a header of `libclang-rt-16-dev`, which only the fuzzers installed. Lint now installs it, and the end-to-end tests install `openssl`.
The product was built, and lint was run, in a minimal Debian 12 that had nothing but `git` and the listed packages. The other stages have not been run there.
