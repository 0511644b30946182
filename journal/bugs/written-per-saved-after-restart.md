# `WRITTEN/SAVED` was in the thousands after a restart

**Found by** the check of the promises before release 0.3.0.

**How it showed.** The status gave a node that had just restarted a ratio in the thousands.

**The cause.** Both counts begin at zero with the process. The upper one has the zeros that fill the next file, the first checkpoints and
the whole catch-up. The lower one had only the few puts since.

**The fix.** What a node copies from peers counts as saved too, and no ratio is shown until it has saved 64 MB. The metrics are unchanged.

**What was rejected.** Leaving the zeros out of the upper count. They are real writes, and the figure exists to show those.

**The cost.** A small trial shows a dash.

**Test.** `a_restart_does_not_inflate_the_bytes_written_for_each_saved`.
