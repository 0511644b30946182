# A node with a value's last copy was called safe to erase

**Found by** the round's opening check of replication. In one script a dead node had the only intact copy, showed no replicas, and was written off by `forget`.
In another, two full disks counted as copies, a drain ended, and the loss of one disk took 4 of 12 values.

**Cause.** The leader asked whether two others lack no value only while the range had a stand-in. A stand-in that had given a value up, and a learner with no room, both became
plain voters, and the dead member then went unchecked. The model assumed the missing rule for new values, so it could not tell.

**Fix.** Every member but a learner leaves by one rule, in `replication/leaving.rs`. One that may not go stays suspended, beside three voters.

**Tests.** `a_dead_member_stays_while_it_has_the_only_intact_copy_of_a_value`, with a stand-in and with a learner, seen to fail. The model has the rule as the code has it, and the flaw `FullMemberAlwaysGoes`.
Its flaw `GivesUpEarly` went: a stand-in there now gives up whatever the voters lack, and nothing is lost.

Three stories had such a node removed in order to test that it still hands the value over. They now damage the other copies after it has left.

**Old data.** A node that release 0.5.0 removed may still have a last copy. So `forget` refuses while any key is unavailable: `no_node_is_forgotten_while_a_range_is_unavailable`, seen to fail.

**What was not done.** A flag for `forget` that accepts the loss. To put or delete the key does that already.

**Cost.** A value that is lost for good keeps a dead member in its range, and a drain of that range waiting, until then.
