# An old lone copy that can't be proved old stops the real nodes

**Found by** the check of [the rule that a folder is written off only on proof](real-node-written-off.md). That rule caused all three.

**How it showed.** A cluster of one grew to three under 0.3.0, and was upgraded. n1's disk came back as a copy from when it was alone, and the others
didn't reach it in its first 2 s. No data was destroyed.

1. n2 and n3, restarted 5 s apart, each exited, saying that their data belonged to another cluster.
2. An empty node joined through the copy. The copy then linked with n2 and n3, and all three were written off as two histories.
3. A copy from just after `recover` linked at once, with the same end.

**Causes.** The copy turned callers away as "another cluster", which a starting node takes as proof that it is the stranger. It shares its lineage with any
joiner, and a shared lineage agrees with an empty one. And a recovered folder can't tell nodes that were lost before the recovery from those that joined later.

**Fix, for the first.** A lone node turns such a caller away as "not ready", so the caller goes on with the others.

**Fix, for the others.** A lineage is now a list of steps, each with a random number: an epoch that a node began alone, or a growth from one node. Two
nodes have one history if one has the other's last step. Any node that is alone adds steps, so it makes no difference how it came to be alone, and the flags
for "shared" and "late" are gone. Format 4 *seals* a lineage, and an empty one then gets a fixed first step. So an upgraded cluster can prove a copy old.
A node is written off only on the word of a sealed lineage that has grown since the two parted, and only if its own has not.

Reading and the seeded histories showed four more ways in, which the same rule closes:

- A copy from after `recover` and `forget` under this release linked, as a shared lineage never grew again.
- A copy's joiner under a real node's name had that node written off, since names were judged before lineages.
- A lone disk that had gone on after it was copied passed for an ancestor of the cluster that grew from the copy.
- A copy that had served alone under 0.3.0 was spared its step if its cluster called in time.

And a rollback, which drops the lineage, no longer lets a former node have the founder written off.

**What was rejected.** Giving the lineage through the log. The greeting that opens a link already carries it, and formats spread only over links, so every member
has it when it is sealed. A node that gains a lineage closes its links once, so that its callers get it too. Letting lineage-less callers in after a recovery,
so that they hear of it: turned away, they stay silent, which is as safe. Keeping the lineage in a file that 0.3.0 leaves alone: it would then lack that release's growths.

**Cost.** A former node that calls a lone one waits, where it exited or rejoined. A copy from before the lone node's last reboot, or from before 0.4.0, is written off, where it
could catch up. A node that is left alone serves 2 s later after a reboot, as a sole founder does.

**What is left.** Before `finish-upgrade`, [a lineage proves less](lone-copy-before-the-seal.md). Two sides that both grew under 0.3.0 have no step to tell them apart. And a real node that has only ever
run alone since the parting is written off, with its data, by a copy that has grown: the two histories are mirror images.

**Tests.** `crates/host/src/lineage/histories.rs` runs 30,000 seeded histories of founding, growth, copies, replacement, recovery, rollbacks and upgrades, and judges each
meeting against what happened. `a_node_that_joins_such_a_copy_takes_no_member_s_name` and `a_lone_disk_that_went_on_is_kept_from_the_cluster_that_grew_from_its_copy` are in
`crates/host/tests/cluster/founders.rs`. They replace the tests of the earlier rule, one of which had required the third failure.
