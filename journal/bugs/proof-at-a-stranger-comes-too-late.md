# Two old disks went on while the only node that knew better was away

**Found by** reading the first fix for [lost proofs](proof-of-old-disks-gets-lost.md), and then shown on real processes.

**How it showed.** n3 is stopped, and n1 and n2 acknowledge puts that only n4, which has no replica, hears of. Both reboot onto copies, n3 returns, and n4 is paused for five seconds.
20 of 20 puts were gone, under `HEALTHY`.

**Cause.** A replica in doubt awaited only its voters' nodes as judges of its disk. And a proof that came once its doubt had ended opened no gap, though it might still be below its floor.

**Fix.** A replica that is in doubt or below its floor counts as having a gap until every node has judged its disk (`node/recovery/judges.rs`, format 6). That holds a range up only if such replicas
make a majority. Each node that answers also names its peers, since a copy doesn't know those that joined later. `node vouch` ends the wait.

| Whom to await | Verdict |
|---|---|
| All but under a quarter, as after a long absence | It would pass the case, which has four nodes, and fail it with five |
| Every node that is not forgotten | Built first, and it passed. But in a large cluster some node is always dead, so any two reboots together would need an operator |
| **The same, but for one that this disk knows as silent for 50 s, and that nobody has heard since** | Chosen. Such a node has heard nothing later than this disk has, unless it came back unseen by all who answer. See [the limits](../limits.md#a-node-that-had-long-been-silent) |

A silence is noted only while the node takes part. Otherwise a copy that had waited for 50 s would excuse its own judge.

**The same code had another fault,** found by reading. Release 0.4.0 passes over the question, so two upgraded nodes that rebooted together would have awaited its judgement for ever. Any answer to a ping with the question now counts.

**The fix brought an outage,** which the check of this round's later fixes found. Two rebooted nodes waited for ever for a stranger that was up, but whose links to them were broken.
The question now also goes in a call, which a peer passes on. `two_that_reboot_hear_a_stranger_s_judgement_across_broken_links` was seen to fail.

**Tests.** `two_copies_wait_for_the_only_node_that_has_heard_them_since` and `two_copies_wait_for_a_node_that_they_know_as_long_silent_if_the_third_has_heard_it_since`, both seen to fail.
Of 103 random runs with two old disks, 9 fail under the old rule. The model has the rule too, and loses a commit with each half of the old one: `--flaw ask-only-members` and `judge-only-in-doubt`.

**A changed test.** `a_cold_start_waits_for_no_single_stranger_of_five` demanded service while a node that had run to the end stayed down. No node can tell that from the loss above.
That half now demands a refusal, and service after a vouch. The half with a long-dead node is as it was.

**Cost.** After a power cut of all, every range waits for a machine that doesn't return, until `node vouch`. Before, only that machine's ranges did.
Such a start makes two more calls between each pair of nodes, and takes 2 s longer beside a long-dead node. A checkpoint has about 30 bytes more for each peer.

**Since then** every stranger gets [the same 20 s](long-silent-node-is-passed-over.md).
