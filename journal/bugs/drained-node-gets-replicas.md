# A drained node gets replicas again (open)

**Found by** the round's opening check of the operator's tools.

**How it shows.** Of four nodes one is drained, and then another dies. The drained node gets replicas, though the manual said that it gets none.

**The cause.** It is meant: a repair ranks a draining node last, and takes it when no other host has room.

**Why it stays.** The only other choice is to leave those ranges on two copies, beside a working disk, for as long as nobody adds a node.
One more failure would then stop them, and two would lose them. The present choice can't leave a range worse off: if the operator stops
the drained node after all, the range is back at two copies. `can-stop` and `status` then show the replicas, and `forget` refuses the node.

The manual now states the exception. That is no fix of the promise, so the bug is listed as open.

**Test.** None passes. The case `drained-node-gets-replicas-again` shows it.
