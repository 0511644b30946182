# `recover` brings back keys, though the survivor had every write

**Found by** the round's check of the fixes to `recover`.

**How it showed.** A node missed 30 moves across ranges, caught up, and passed `verify`. All nodes were killed a second later, and the other two disks were lost. `recover` brought back 20 to 22 deleted, overwritten or earlier values, and called every move torn. Release 0.7.0 brought back none here, though it does after some longer chains of moves.

**Cause.** A node's release of a retained value, and of its note of an ended batch, is durable only with the next checkpoint, up to 30 s later. What had arrived is known only in memory. After the restart, `judge` takes each value whose new name lacks that very version for a stray.

**Open.** The case is `recover-revives-keys-of-a-complete-survivor`.
