# Two namesakes kept a rebooted cluster down

**How it showed.** n1 was cut off, and an empty n1 started elsewhere. A second later n2 and n3 rebooted, and each linked another n1. With no fault left, nothing was served until one n1 was stopped. Nothing was lost.

**Cause.** Each node kept the namesake that it remembered until placement would say otherwise. Neither n1 reached both peers, so no doubt was settled, and placement never answered.

**The fix.** A node that placement has not answered in the 15 s since its start links the namesake with the lower address, and ends neither. Placement then decides as usual.
A first try did so only in a node with no records, and changed nothing: a node starts with those of its stored peers.

**Test.** `judges_that_placement_has_never_answered_turn_to_the_same_namesake`. A story of that history served even without the fix, so the whole of it was tried only on real processes.
