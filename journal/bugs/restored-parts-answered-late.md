# A restore of 10,000 tiny parts was answered after 30 s

**Found by** the round's opening check of the guards.

**How it showed.** A put of 90 KB with `Oncekv-Restore: parts=10000` took 21 to 34 s.

**Cause.** Each part was committed before the next was begun.

**Fix.** One writer goes on from run to run. Its window is 16 MiB as before, but counts bytes, so up to 240 short pieces are under way.

**Rejected.** Refusing short parts: a value that an earlier release took would no longer restore.

**Cost.** None. Whole pieces go 16 at a time, as before.

**Test.** `many_tiny_runs_are_written_side_by_side`.
