# A full target never got the deletes that would make room

**Found by** a check of the mirror under faults, in release 0.5.0.

**How it showed.** It served 130 of 130 erased documents after a minute.

**Cause.** A put that failed ended its pass before the comparison, which alone finds purged deletes. Holding deletes back for moves then made that so for all deletes.

**Fix.** A pass goes on after a refusal for space. It keeps its points back, but it counts for the held deletes, and the comparison runs ahead.

**Cost.** At a full target, a moved value can lose its old name before it has the new. There is no room for both.

**Test.** `a_full_target_gets_the_deletes_that_make_room`.

**Changed** by [the new copies](../copies.md). A full target now stages its deletes, and installs them with `--install-now`, since that gives up the cut.
