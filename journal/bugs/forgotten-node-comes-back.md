# A forgotten node came back

**Found by** the round's opening check of the operator's tools. The upgrade guide had a caveat for the second form.

**How it showed.** After a start of all nodes, one of them on a copy of its disk from before a `forget`, all waited for the forgotten node, and
no command could end that. A node that was forgotten under 0.2.0, while another was down, was listed again after `finish-upgrade`, and
the next such start waited for it too. And a forgotten node that was switched on again simply rejoined.

**The cause.** Nodes kept no note of a `forget`, so they took every name from a fellow. And a missing record, with no mark beside it, was taken
for one that `recover` had lost.

**The fix.** `forget` adds the id of the node's folder to a record in the system range, of which every node stores a copy. A node takes
no such folder from a fellow's list, and refuses it when it calls, upon which the folder is written off. The name stays free for an empty folder.

Placement drops a forgotten folder's node even if it never had a record, as when it died within a second of joining. Before, `forget` said
that it was done and the status went on listing it.

A missing record now counts as a `forget` if the node is no founder and the system range has never been recovered. Placement gives replicas only to
nodes whose record has committed, so such a node was forgotten or never had data.

**What was rejected.** A note by name: it can't tell the forgotten folder from a new one under its name, and not waiting for that one could
lose writes. A note made whenever placement drops a node: it also drops one whose record it can't read at once.

**Wrong guesses.** At first placement heard of the folders as late as other nodes do, so one that was started within 3 s was registered again. And
`forget` took the folder's id from the node's record, which that short-lived node lacks.

**The cost.** One more read of the system range by each node every 3 s. A forgotten node rejoins only erased.

**Founders.** A founder that was forgotten under 0.1.0 or 0.2.0 was still listed again, since it looks just like one that died before its record was written. But a `forget`
with no mark happens only in format 2. So a process that starts in that format takes a founder with no record and no replicas for forgotten too, even if the upgrade
is finished before it has looked. The price is that nobody asks after a founder which died in the first moments of such a cluster, and whose replicas have been rebuilt.

**What is left.** A node that was forgotten before it ever ran this release has named no folder, and is let in again on its old one. A later check of the operator's tools found that `forget` said
otherwise, which it no longer does. To refuse every folder without a rank under that name would also refuse a new node that joined under 0.3.0.
Once format 4 is active, a node could turn away a folder with no rank and no confirmation whose name it doesn't know. We left that out. A member's disk from before the upgrade is such a folder for good,
and a node that has lost its index knows no names, so it could shut out the only copy. The node rejoins as it did in 0.3.0, and can be forgotten again.

**Tests.** The stories `an_old_disk_does_not_make_the_others_wait_for_a_folder_that_was_forgotten` and
`a_forget_that_left_no_mark_reaches_a_node_that_missed_it`, `so_does_that_of_a_founder`, `a_drained_node_can_be_stopped_and_forgotten`, and `crates/placement/tests/forgetting.rs`.

**After a full stop** the system range itself waited for such a node, and so could tell nobody. At the first start after format 2, its replicas now pass over a node of which their own index and log have no record.
`the_first_start_after_format_2_waits_for_no_node_whose_forget_one_has_missed` was seen to fail without that.

**Since format 5,** a folder that was forgotten under an earlier release is turned away too: see [retirement](../retirement.md).
