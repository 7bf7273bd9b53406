# 444: sources asked only a cut-off zone for spans

**Found by** a tester, with `records/cut_off_zone_strands_sources`. About one process in nine delivered nothing, and its healthy workers were `silent`.

**Cause.** A source asked three fixed peers, and replaced one only if it did not answer. Peers that have lost the ledger do answer, with no spans.

**Fix.** A peer that lacks the time or the spans is passed over for 2 s, for hellos too. While all lack them, the source asks each in turn, at the same pace as before. Such a peer now answers with its latest span, so that a source which was given only that zone's addresses learns the others'.

**Test.** `Placed.SourcesFindTheSpansThoughAZoneThatTheyReachIsCutOff`, which failed before in both ways.

**Cost.** None.
