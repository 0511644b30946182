# A founder founded a second cluster, or joined one that its settings didn't name

**Found by** the round's opening check of the operator's tools.

**How it showed.** A sole founder came back on an image from just after `init`. It founded again, answered 404 for every key and took
puts that the others never saw. And a new cluster's founder, at the address of a dead node of an old cluster with the same name, joined the old one.

**The cause.** An empty node heeds whoever calls it a member. The sole founder gave callers no time, and afterwards turned them away in
silence. The other founder believed any caller.

**The fix.** A sole founder waits 2 s for callers, unless its mark is younger than that. If it has founded all the same, and a cluster of
its name calls it a member before it has had a peer, it is written off, [if both came from one mark](stranger-writes-off-single-node.md). A caller's cluster counts only if it has the addresses in the settings: all the other
founders' for a marked folder, and any one for an unmarked folder.

**What was rejected.** Having a marked folder ignore all callers. Founders that all came back on images from just after `init` would then found
again beside the nodes that joined later. Always waiting would have cost `oncekv dev --nodes 1` two seconds for nothing.

**The cost.** An emptied node whose `join` has only aliases, all of them dead, no longer joins through a caller. Its log says so. A sole founder
has no other address to go by, so it takes any cluster of its name that calls it by its name for its own.

**Tests.** All three in `crates/host/tests/cluster/founders.rs`.
