# An old disk from before `finish-upgrade` was turned away for good

**Found by** a later check of the fixes to folders, lineages and parking. Release 0.3.0 did not have it.

**How it showed.** A single node got this release, and grew before `finish-upgrade`. A member's disk was copied while it ran 0.3.0, and was put back after `finish-upgrade`. It was neither let in nor written off.
The same happened if the copy had a lineage, and all nodes then went back and forward.

**The cause.** Release 0.3.0 drops the [lineage](lone-copy-in-doubt.md). So the disk looked just like a member of a real cluster that grew under 0.3.0, calling an old lone copy that has since grown and been sealed.

**The fix.** Two histories have only one folder in common: the one that was copied while it ran alone. Half of a step's number is now that of the folder which took it. A sealed node lets in an unsealed caller
whose folder it has on record as a member, unless that folder has a step in either lineage. The caller takes the lineage from the welcome. If it is called first, it calls back.

| Other option | Verdict |
|---|---|
| Let in any folder that knows peers and has no step of its own | The real cluster's nodes are such folders. They would link with the copy's side, and could be written off |
| List the members' folders in each greeting | Not needed: a welcome says as much |

**The cost.** A step has 32 random bits in place of 64. No record changes its shape.

**What is left.** Such a disk of the node that ran alone is still turned away. It can't be told from the original of a lone copy, whose peers may have the same names and addresses as
the copy's joiners. It loses nothing, and erasing it ends that. The case `old-founder-disk-turned-away` is expected to fail.

**Tests.** `a_member_s_disk_from_before_the_seal_is_let_in_and_takes_the_cluster_s_lineage` and `but_not_a_folder_that_has_run_alone_on_either_side` in `crates/host/src/peers/kinship/tests.rs`.
The seeded histories now require that every other member's old disk links, and that records never join two histories.

**Since 0.5.0.** What needed a running node in a format before 4 can't happen, as [no link is made with one](../one-earlier-release.md). Its tests and cases are gone. A disk from before format 4 that the cluster's lineage doesn't cover is turned away, and has to be erased.
