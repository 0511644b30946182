# The loss of one drive stopped a cluster's puts

**Found by** a tester, with three nodes whose drives were over half full.

**Cause.** A range's fullest member limits its puts. A node that had lost a drive became full, so it did more harm than a dead one.

**Fix.** A node says in its vitals that it lacks a drive. Its leaders then take no account of its room, if the others make a majority. It takes entries without their values, as any full
follower does, and repairs those later. It hands over its own ranges before it is full.

**Test.** `puts_go_on_though_the_loss_of_a_drive_has_left_one_node_full`.
