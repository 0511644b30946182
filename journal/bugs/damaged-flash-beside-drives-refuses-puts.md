# One node's old or damaged flash gave the cluster's puts 507

**Found by** the round's opening check of storage.

**How it showed.** Three nodes had drives with little free space. One lost its index's newest tables. Its flash filled, it caught up on about one range a second, and puts got 507 on all nodes.

**Cause.** A flash that has lost batches leaves its drives' dead space alone, since the current flash may point there. That ended only once its gaps had closed, which took room.
Meanwhile the dead space still counted as room, so each copy waited for it, and the node still limited its ranges' puts.

**Fix.** Only what the mover may use now is room. A node that needs dead space and can't have it lacks a drive, and so [sets no limit](lost-drive-stops-puts.md).
And a full flash does take that space, once each range in which it has a gap is led by another node.

**Not chosen.** To take it whenever the node has peers. With two old disks, a range waits for the real flash, and that needs these files.

**Test.** `an_old_flash_counts_the_room_of_later_files_only_once_its_ranges_are_served_without_it`.
