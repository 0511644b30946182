# `recover` brings back keys, though the survivor had every write

**Found by** the round's check of the fixes to `recover`.

**How it showed.** A node missed 30 moves across ranges, caught up, and passed `verify`. All nodes were killed a second later, and the other two disks were lost. `recover` brought back 20 to 22 deleted, overwritten or earlier values, and called every move torn. Release 0.7.0 brought back none here, though it does after some longer chains of moves.

**Cause.** A node's release of a retained value, and of its note of an ended batch, is durable only with the next checkpoint, up to 30 s later. What had arrived is known only in memory. After the restart, `judge` takes each value whose new name lacks that very version for a stray.

**Fix.** A node asks for a checkpoint once it has released retained values. It then drops the notes that it can, and asks for another.

**What is left.** The node looks once a second. If it is killed before that checkpoint, the values still come back, and `recover` names their keys. A survivor that has released no value may still call a whole batch torn, if it is killed within 30 s of it.

**What was not done.** A checkpoint after each drop of notes often fell between a batch's two parts. A replay of the second then called the batch torn.

**Test.** `no_moved_value_comes_back_if_the_survivor_has_caught_up_and_is_killed_soon_after`.

**Cost.** At most two checkpoints a second, while a node releases values that it had kept.
