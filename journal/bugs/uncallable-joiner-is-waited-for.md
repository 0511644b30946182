# After a power cut, the members waited for a joiner that they could never call

**Found by** a later check of the fixes to names and folders. Release 0.3.0 did not have it.

**How it showed.** A new node had a wrong `peer.advertise`, or a firewall. The status was healthy, and didn't list it. After all members rebooted, every key got 503
until an empty node that they could call took its name. A forgotten node of 0.3.0 that still called did the same.

**The cause.** A node stored every caller as a peer, and a start after a long absence waits for every peer. Since [a joiner is no longer taken for forgotten](joiner-taken-for-forgotten.md),
a peer whose pings arrive was never dropped again. And one that called while the members started was waited for in any case.

**The fix.** A caller is only a *visitor* until it answers a ping, reports to placement, or is named by another node. A visitor is answered, but is not stored, named to a fellow, or waited for
after an absence. A forgotten peer that still calls becomes one. That is as safe as if its calls had been lost, and the rule for absences never relied on calls.

A sole voter does rely on them, so it still waits for a visitor. A restart of that node ends the wait, once the visitor has stopped. [That is still open](lone-node-waits-for-stopped-joiner.md).

**A fix that failed.** Dropping a peer though its pings arrive. It was met and stored again each time it called.

**A fix that fell short.** A later check of this fix found that the host, which keeps its own list of addresses, still named visitors to an empty node. That stored them and named them to its fellows, and all waited again.
The node now tells the host who its visitors are.

**What was rejected.** Not counting a peer that has never answered and has no quarter. Placement may have named it and given it replicas already, and `recover` may then run on it.

**The cost.** None.

**Tests.** The stories `a_joiner_that_cannot_be_called_is_not_waited_for_whether_or_not_it_goes_on_calling` and `a_forgotten_node_that_goes_on_calling_is_not_waited_for`. On real hosts, `an_empty_node_is_not_told_of_a_caller_that_has_never_answered`. For a sole voter, `a_disk_from_the_days_of_one_node_waits_for_fellows_that_call_and_cannot_be_called`.
The simulator had told a starting node of every running one, even across a cut. It now tells only of those that the node can call, as the host does.
Seeds 3136 and 16344 then failed, as a visitor that had been dropped was never answered again. That too was the simulator: the host ends a dropped peer's connections, and meets it when it calls again.
