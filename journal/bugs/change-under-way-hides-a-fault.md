# A move or a stand-in hid every other fault of its range

**Found by** the round's opening check of placement. Ranges kept two voters and stopped at a second death, drains never ended, and a full node stayed in its ranges.

**Cause.** Each test for an absent member meant only "silent". A stalled, full or cut-off node still reports, so it counted as a copy, or as a learner that would finish.
And a move waited for a suspended member, while its range could get no stand-in.

**Fix.** One function judges every member (`placement/plan/seats.rs`). One that is stalled or cut off is given up after `repair.after`, or sooner if it is drained. One that lags and is given up, full or drained counts as no copy:
its stand-in is filled, and if it is a learner it is turned back. A range that a suspension has left short promotes its learner, and removes nobody.

**What failed.**

- The first fix passed all the cases, but not the story of a stalled learner. That was [another bug](idle-node-misses-its-stall.md).
- The story of a stalled member first passed on the old code. With a spare node at hand, that member left as a slow one before it had a stand-in. The spare now joins late.
- The drain of a stalled node took 24 s in some runs, and 62 s in others. Leaders gave up only a silent node for a drain, so its stand-ins waited for its suspension.
  `the_drain_of_a_stalled_node_does_not_wait_for_its_suspension` shows that.
- Once stalled nodes were repaired, a zone whose disks had all stalled was rebuilt in the others with no word from the operator. It now counts as lost:
  `a_zone_whose_disks_all_stall_waits_for_the_operator_too`. That story also showed balance moving ranges beside a stalled member, which it took for a busy one.

**Tests.** `stand_ins/lasting_faults.rs`, seen to fail. Random runs now draw a fault that never ends (`sim/lasting.rs`), and the old code fails 20 of the first 54.
They found [two more bugs](broken-links-hold-a-move.md). The model's `--changes join` shows that the promotion is safe. It checks no liveness, so it can't catch the old code.

**Cost.** Some copies are thrown away. A member that is suspended during a move may be replaced before `repair.after`.
