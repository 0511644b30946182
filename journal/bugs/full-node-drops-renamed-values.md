# A full node dropped renamed values, and `recover` named none

**Found by** a check of the promises of release 0.6.0.

**How it showed.** A small node had 60 values and a short index. While it was down they got longer names, or an edit and a new name. It returned, and the other two disks were lost.
After `recover`, all 60 had neither name. [Values whose old names were put again](full-node-drops-rotated-values.md) were lost likewise, if their new names had rows already.

**Cause.** With a short index, a new row took the place of its holder's, but only if that key was gone and the row at most 64 bytes longer. Otherwise the comparison removed the holder.
Three earlier fixes had each excepted one more kind of holder from that.

**Fix.** One rule: a copy frees no blob until it holds the row that takes it over. If the index has no room for that row, the copy leaves both keys as they are, and counts as partial.
It still removes all else, which makes room, and the next copy goes on. The trade of one row for another is gone, and so is the question to the leader for each holder.

**Cost.** A node whose index stays short no longer catches up on renames alone: it needs some room, as for any other new row. With little room it takes several copies, 3 s apart.

**What the rule doesn't reach.** It goes by blobs' names, and two kinds of move have none in common with the old row. One between ranges usually writes a new blob.
And a value may have been saved anew first. The report put the loss after an edit down to the longer row, and a story with a tail showed that. On the real programs 59 of 60 values were still lost.
By reading, the edit was folded into a new blob there, as a tail is begun only on one that all members hold.

At first a partial copy only remembered the moved keys that it had left out, in memory, so that `recover` could name them. A reader rejected that as a limit.
Moves now leave records, and a node retains the value: see [the records of moves](../records-of-moves.md).

**Tests.** In `cleanup/long_rows.rs`: `a_follower_with_no_room_for_missed_renames_to_longer_names_keeps_each_value_under_a_name`, the three like it for edits, saves and moves between ranges, and
`a_follower_with_no_room_keeps_values_that_have_replaced_others_though_their_old_names_are_put_again`. For a node that has room, `batches/missed.rs` and the simulator's `--missed-moves`.
