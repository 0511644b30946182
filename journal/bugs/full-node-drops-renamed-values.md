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

So a partial copy also remembers each moved key that it has left out (`env/left_out.rs`), and `recover` names those. That is in memory, since the index has no room.
The value is still lost, as it is on a survivor that is merely slow in one of two ranges. That takes the loss of two disks. These ways to keep it were not taken:

| Option | Why not |
|---|---|
| The old name's replica takes no such delete while the other is behind | One range without room then holds up each range that has given it a value, and with it the deletes that would make room. That turns one fault into an outage |
| The tombstone names the new key, and a copy spares the row | A short index is just when deletes leave no tombstones |
| Each copy first lists all of the node's ranges, and spares rows by checksum | It misses the replica that follows its log, which is the usual case |
| Spare as many removed rows as there are moved ones without room | Nothing tells which. With many copies left out, no delete would ever make room |
| Keep the old row as a hidden version until all of the new range's members have the value | It would work. It needs a new kind of row, room for each value moved while a node is down, and a part in purges |

**Tests.** Three stories in `cleanup/long_rows.rs`, each seen to fail: `a_follower_with_no_room_for_missed_renames_to_longer_names_keeps_each_value_under_a_name`, the one for edits after it, and
`a_follower_with_no_room_keeps_values_that_have_replaced_others_though_their_old_names_are_put_again`.
Two more show that `recover` names the others: `a_recovery_names_the_values_that_were_saved_and_renamed_while_a_follower_had_no_room`, and the one after it.
