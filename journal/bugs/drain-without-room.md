# A drain with too little room was accepted, and never ended

**Found by** the round's opening check of the operator's tools.

**How it showed.** Of four nodes, one was too small for a copy of everything. A drain of another was accepted with "618 MB free", and
then stood still, with a growing estimate and no cause in the status.

**The cause.** The check added up the free space of all other nodes, though two of them already had every range that was to move. It also
ignored the tenth of a disk that a move leaves free, and other drains.

**The fix.** The hosts that stay must be able to hold three copies, and none counts for more than one. The status and the waiting
command make the same check, so a drain that runs out of room later says why.

**What was rejected.** Comparing the room with the node's own bytes. A replica on its way counts on both nodes, so that would refuse a
drain during any move. A check of each range would be exact, but the preview has only the nodes' sums. So a drain can still be accepted
when the room is on hosts that have the wrong ranges; it is reported once the sums show it.

**The cost.** A drain that would leave a disk under a tenth free is now refused. It never ended before.

**Tests.** Those in `service/drain.rs`, and `a_drain_that_cannot_end_says_why`.
With the old sum of free space put back, all three in `service/drain.rs` fail; and the fourth fails if the status doesn't check
a drain that is under way. None needed mending. That was tried only some time after the fix.
