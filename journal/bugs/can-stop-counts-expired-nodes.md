# `can-stop` counted on nodes whose certificates had expired

**Found by** a later check of the operator's tools.

**How it showed.** Two of three certificates had expired, and those nodes ran on the connections that they had. `can-stop` said YES for the third. After its restart it could not link with them, and no client could either.

**The cause.** Only the verdict on health looked at certificates.

**The fix.** A node with an expired certificate is no part of the majority that must stay, just as one that has been told to stop.

**What is left.** With placement out of reach, the status calls such nodes unreachable and gives no cause. The asked node's log has it.

**The cost.** None.

**Test.** `no_other_node_may_stop_while_one_can_take_no_new_connection` in `crates/placement/tests/stories.rs`.
