# A drained node got replicas again

**How it showed.** Of four nodes one is drained, and then another dies. The drained node got replicas, though its operator had been told to stop it.

**The cause.** It was meant: a repair ranked a draining node last, and took it when no other host had room. The only other choice is to leave those ranges on two copies.

**The fix.** A draining node is no target. The status says that the repair could use it, and advises `undrain`, so the choice is the operator's. See [when a repair should wait](../lost-zones.md).

**Tests.** `a_repair_leaves_a_drained_node_alone_until_the_drain_is_called_off`, and the story `a_drained_node_takes_a_repair_only_once_its_drain_is_called_off`.
