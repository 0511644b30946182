# Two old disks passed over a node that had returned, and a dead stranger stopped every range

**How it showed.** Two nodes rebooted onto copies that were made while a third had been silent for a minute. Only that one had heard them since, and it got 2 s to answer. The range went on without their writes.

The same rule had an opposite fault. A node that had *not* long been silent was awaited for good. After a power cut of nine nodes from which one didn't return, all 120 keys were refused, though that node had 41.

**Cause.** A copy can't know who is silent now. Its memory of that is as old as the rest of it.

**Fix.** Every node outside the range gets 20 s, whatever the disk remembers of it. The range's voters are still awaited for good. The model passes with one old disk and no stranger at all, so the bound gives up
nothing within the fault model. [What it gives up beyond](../limits.md#two-old-disks-whose-only-witness-stays-away).

**Cost.** Two nodes that reboot together beside a long-dead one take 20 s, and not 2.

**Tests.** `two_copies_wait_for_a_long_silent_node_that_has_returned_to_them_alone` was an expected failure. `a_cold_start_waits_twenty_seconds_for_a_single_stranger_of_five` replaces a story
that demanded a vouch beside a fresh death, and service at once beside an old one.
