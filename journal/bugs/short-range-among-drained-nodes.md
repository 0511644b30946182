# A range stayed short of a member among drained nodes

**Found by** seeds 14116 and 62165 on `a7e1cbdf`.

**How it showed.** Every node is up, and all but two are being drained. A range has two members, and the status stays `DEGRADED`.

**Cause.** A member is given up while it is down, and a learner is added to replace it. The leader removed the member before the copy had ended. The learner's node then went down too, and was dropped.
When both were back, each was being drained, and so took no replica.

The early removal was there so that a voter that reboots need not wait for the dead one. Suspension has done that since.

**Options.** Drained nodes could take a repair as a last resort, but their operator [may stop them at any moment](drained-node-gets-replicas-again.md).

**Fix.** The dead member is only suspended, and leaves when its replacement gets a vote. If it comes back first, it fetches only what it has missed.

**Test.** `a_member_that_was_given_up_keeps_its_place_if_its_replacement_never_comes`.
