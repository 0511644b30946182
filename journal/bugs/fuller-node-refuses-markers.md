# Beside a fuller node, deletes under a history rule get 507 at once

**Found by** a check of [the fix that charges markers](markers-outgrow-an-empty-disk.md), which brought it.

**How it shows.** One of three disks is full, and the others have 100 MB more. With versioning enabled, the first delete gets 507. With disks of 160 GiB, so do deletes of null versions under suspension.

**Causes.** A much fuller peer reports only its room for puts, so its leader allows no growth beyond that. And a delete looks for a null version only if the index lacks plenty of room, which a large disk's never does.

**Fix.** In format 6 a node reports its room for growth. A delete looks for a null version whenever that room is not plenty.

The last report also counts in the 30 s after that node has gone down. The first form of the fix missed that.

**Left.** Before format 6, markers still stop where puts do. Once no marker has room, a delete of an absent key gets 507 under suspension too, as it would add one.

**Cost.** One more field in each answer to a ping, `Vitals::growth_room_bytes`. Near a full disk, a delete under suspension looks its key up first.

**Tests.** `a_full_node_among_larger_ones_takes_some_markers_and_no_more_than_it_holds` and `markers_go_on_as_a_full_node_among_larger_ones_restarts`. The simulator's disks are too small for the second cause.
