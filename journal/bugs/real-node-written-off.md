# A former node had the cluster's only node written off

**Found by** the check of the fixes to membership.

**How it showed.** Under 0.3.0, a cluster with one founder had shrunk to one node again, by `recover` or a drain, and `forget`. That node was
upgraded. When a former node was switched on, the real one exited, and said that it was an old copy and might be erased. Doing so lost 21 of 21 puts.

**The cause.** [Lineages](old-lone-disk-displaces-range.md) took "knows no peer now" for "has never had one", and any caller with the cluster's id for
proof that the folder was old. A node from before 0.4.0 has no lineage, and names no folder that `forget` could have barred.

**The fix.** Only a shared lineage that lacks the folder's last epoch is proof. A caller without a lineage writes nobody off. If the lone node's
ranges showed a recovery, or a later replica than the first, when its lineage began, the caller is let in, and drops what was recovered as it always
did. Otherwise it is turned away, with an error in the log. Such a late lineage is disproved only by one that has an epoch in common with it, since its
node may have joined under 0.3.0 and outlived the founder. The last words of a written-off node no longer offer erasing as a step to take unread.

**What was rejected.** Turning all such callers away: lost nodes that return together would never hear of the recovery. Writing the folder off if it
shows no sign of former peers: a node that was drained, or never had a replica, leaves none in the ranges.

**The cost.** An old copy of a single node that has served behind a cut now goes on after the cut, if its cluster grew before 0.4.0. Unless it had been
recovered or had taken over from another node, it links only [once a node has joined it](lone-copy-in-doubt.md). But its own clients see old data until an operator stops it.

**Since replaced** by [a rule without late lineages](lone-copy-in-doubt.md), whose tests cover this too.
