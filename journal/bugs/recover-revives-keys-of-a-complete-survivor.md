# `recover` brings back keys, though the survivor had every write

**Found by** the round's check of the fixes to `recover`.

**How it showed.** A node missed 30 moves across ranges, caught up, and passed `verify`. All nodes were killed a second later, and the other two disks were lost. `recover` brought back 20 to 22 deleted, overwritten or earlier values, and called every move torn. Release 0.7.0 brought back none here, though it does after some longer chains of moves.

**Cause.** A node's release of a retained value, and of its note of an ended batch, is durable only with the next checkpoint, up to 30 s later. What had arrived is known only in memory. After the restart, `judge` takes each value whose new name lacks that very version for a stray.

**A fix that failed.** A node asked for a checkpoint once it had released values, and for another after its notes. But it looks only once a second, and a kill before that still brought the values back. A survivor that had released none still called whole batches torn.

**Fix.** [The log says](../parts-of-a-batch.md) by which stamp the other range had its part. So a node's disk alone shows whether a move has arrived. In format 7 the first checkpoint stays.

**Tests.** `no_moved_value_comes_back_if_the_survivor_has_caught_up_and_is_killed_soon_after` and `a_recovery_names_no_whole_batch_though_the_survivor_is_killed_just_after_a_checkpoint`.

**Cost.** Nine bytes in the commit, the decision and each resolution of a batch across ranges, and in the record of such a move.
