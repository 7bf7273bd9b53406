# 313: a name that ends in half a character ended every peer

**Found by** a developer, by reading. A tester then showed it with `library/kb313_job_name_not_utf8`: one hello ended all three peers, and ended them again after a restart.

**Cause.** There were two.

- Peers checked only the length of a job's name and run.
- Logs quote names with fmt's `{:?}`, which failed an assertion on such text. A backtrace showed the failing function inside Debian's spdlog, which exports its own copy of fmt's templates. The copy in fmt's library is sound, but spdlog was loaded first.

**Fix.** Peers refuse a hello or watermark whose name or run is not UTF-8, or holds a zero byte. Every program now loads fmt before spdlog. That also lets a cluster that already holds such a name start again, and covers every other text that is quoted. Statements that are already stored are not checked again, since a window with one that fails a check could never be sealed.

**Tests.** `OddText.*`. All three failed before, the last with the abort.

**Wrong guess.** The first plan was to clean the text at each of the 16 uses of `{:?}`. A program that used fmt alone did not crash, which led to the real cause.

**Cost.** None.
