# A copy has later rules and policies than keys

**Found by** the round's opening check of copies.

**How it showed.** A contract was moved out of `tmp/` and a private object deleted. Only then was that folder's expiry shortened, and the bucket made public. A promoted target had the old keys with the new settings,
and said that it was whole. It deleted the contract, and served the object to anyone. So did a standby whose restore had been killed.

**Cause.** A mirror sealed the settings of a round's end with the rows of its start. And both a mirror and a restore wrote the settings before the seal, with nothing to take them back.

**Fix.** A round reads the settings before and after its cut. While the target may have other settings than its seal's, the plan names the right ones, and whoever finishes the seal writes those. See [the decision](../settings-of-a-cut.md).

**Cost.** A round has one more request to the source, before its cut. A change of settings takes a few more writes of notes. A policy that changes is absent at the target while that round's rows are installed.

**Test.** The first four of `cli/tests/cluster/mirror/settings.rs`. The model of two sites now also compares the rules of a promoted mirror.
