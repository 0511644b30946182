# One lagging member ended deltas, and whole saves kept it lagging

**Found by** the round's opening check of overload.

**How it showed.** Nine nodes took autosaves that needed half of their disks. A zone, or just one node, stood still for 30 s. A minute after its return the p99 was 21 to 64 s, and up to 1,004 requests had failed.

**Cause.** The first delta or tail on a base waited for all members, and otherwise the save was stored whole. That made a new base, which the member lacked too. Whole saves filled its disk, so it never caught up.

**Fix.** From format 8 on, [a majority checks the base](../damaged-bases.md#while-a-member-lags) instead.

**Cost.** A save on a base that a member lacks takes a round trip more, and a read on two nodes.

**Test.** The stories in `checked_bases.rs`.
