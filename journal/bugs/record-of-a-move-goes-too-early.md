# The record of a move went while a member lacked it

**Found by** the round's opening check of the operator's tools.

**How it showed.** A node was stopped while a value was moved. A purge of the old folder, or `changes.keep`, then erased the record, so the node freed the value as it caught up.
After the loss of the new name's other two disks, `recover` named nothing. A short index did the same where the stopped node had only the new name's range.

**Cause.** Three places erased records, and only one looked at the members, and only at those of the old name's range.

**Fix.** All go through `moves::unneeded`. A live value's record stays while a member of the old name's range lacks it, or a member of only the new name's range lacks the move.
A member of both needs just the record, since it then retains the value. To wait for more could keep a full node from the room that it needs to catch up. A purge's step fails meanwhile.

**Cost.** A call to the leader of each new name's range, for each page of records. With a node down, a purge stops at such a record, where it used to fail only at its end.

**Tests.** `the_record_of_a_move_neither_expires_nor_is_purged_while_…` and `the_record_of_a_move_stays_while_…`.
