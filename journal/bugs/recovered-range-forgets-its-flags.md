# A recovered range took "unknown" for "none"

**Found by** the round's opening check of recovery, in five scripts on real processes. After `recover`, saves under a rule were not kept as versions just after each restart,
a key never expired, a purge left a destroyed version, and a range that was frozen for a merge stayed so for good.

**Cause.** The new range took its `Stamps` from the replicas that were still on its node. With none, the defaults said that it had no versions, no expiries and no rules.
It also forgot that it was about to absorb its neighbour, which had a leader, and so could not be forced.

**Fix.** `stamps_after_loss` names every field, so a new one doesn't compile until someone has decided on it. Each comes from a walk over the rows, or is the cautious value.
A frozen range can be forced once its lower neighbour has been.

**Old data.** The first plan was a new log command that mends the flags. But only one use of them is in applying an entry, and the leader's choice of a cut covers that one. So `Replica::stamps` sets them as it reads a
range that release 0.5.0 may have recovered. That needs no format.

**Tests.** `a_range_that_begins_anew_from_stray_keys_expires_them_and_keeps_versions_after_a_restart`, `a_range_that_an_earlier_release_recovered_expires_its_keys` and
`a_frozen_range_with_a_majority_is_recovered_once_the_range_that_would_absorb_it_has_been`, each seen to fail.

**Cost.** A walk over each recovered range. After a restart, its writes wait until the node has read the rules.
