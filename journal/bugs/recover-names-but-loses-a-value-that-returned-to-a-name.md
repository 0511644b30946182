# `recover` named, but lost, a value that had returned to an earlier name (open)

**Found by** moving 240 documents on three nodes. One node missed about 270 moves and caught up for 0.3 s, and the other two then lost their disks. That is beyond [the fault model](../../docs/faults.md#the-fault-model).

**How it showed.** In one run at 2bd0ed0c, one document had no name after `recover`, though the survivor had had its value. `recover` named its key. It had gone from `b/` to `d/`, back to `b/`, to `d/` again, and to `c/`, which had a history rule.

**Cause.** Not traced. Of [the documented cases](../../docs/recovery.md), only a move that was logged in an incomplete copy could fit, and that is not confirmed.

**Test.** None. It depends on timing. `--missed-moves` is the place to draw it.
