# 421: windows that were dropped before a hello were `complete`

**Found by** a tester, which is a model, and shown by `library/full_buffer_before_hello_false_complete` and `library/default_buffer_before_hello_false_complete`.

**How it showed.** A process joined while the peers were paused, and its buffer filled. It was heard before any of its windows was sealed, and yet its first reports were `complete` without it.

**Cause.** A source gives up the watermark of a window whose segments have all been dropped. Its hello asked for the oldest window that it could still deliver, so the earlier ones never knew of it.

**Fix.** A hello now asks for the first window that lacks both events and its watermark. Reading showed two more forms of the same mistake:

- A source that had finished by then sent only a goodbye, under its last window. It now says hello first, if a window that it gave up may still be open.
- A source that had dropped over 60 windows expired in the 60th, and the rest were `complete`. That happened to registered sources too. A hello now says with which window the source resumes, and it does not expire before that one.

**Tests.** The three `FullBuffer` stories in `tests/peer/owed_test.cpp` failed before the fix. Both scripts and their controls pass.

**Cost.** Hellos and the table have one more field. A process that exits with such a loss needs one more round trip. A job that begins during an outage and drops its first windows now gets partial reports for them, where it got none.
