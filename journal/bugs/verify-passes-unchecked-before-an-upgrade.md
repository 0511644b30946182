# Before an upgrade, `verify` said OK of what it hadn't checked

**Found by** reading what [an earlier fix](zone-upgrade-passes-too-soon.md) had left.

**How it showed.** On six nodes of 0.3.0, `recover` had cost a large value its pieces, and each get of it got 503. This release's `verify` printed a
warning, said `OK` and exited 0. It did the same for a node of 0.3.0 that had no replica, and for nodes of 0.2.0 it didn't even warn.

**The cause.** Those releases lack the requests for these checks, and the command took "can't be checked" for "passed".

**The fix.** `verify` passes only what it has checked.

- If the asked node can't look for pieces, the command lists the keys, and downloads each value that is over 16 MiB or has the ETag of an upload in parts.
- A node that can't check its files is a problem, and the advice is to upgrade it.

**Rejected.** Failing until every node is upgraded, as `purge` does: a sound cluster could then not be checked before its upgrade.

**What is left.** A download doesn't show that a value has lost only its record, until cleanup has taken a piece. A small value that was put
by hand with `Oncekv-Restore: parts=` and no such ETag is not downloaded. A later check of the manual showed that on a real cluster. It is still open: 0.3.0 lists such a value like any other, and
its requests for maintenance read no key. So the only fix is to download every value of the cluster to one machine, which a large cluster can't do. One upgraded node ends it.
`verify_before_an_upgrade_reads_a_small_value_in_parts_that_has_no_etag` is expected to fail.

**The cost.** Until the first node is upgraded, all large values cross the network to the command. A cluster of 0.3.0 with an empty node fails `verify` until that node is upgraded.

**Tests.** `verify_reads_the_large_values_that_an_earlier_release_cannot_audit`, and, against the real release, `verify_fails_while_a_node_of_0_3_0_cannot_be_checked`.
The first replaces the end of `verify_fails_for_a_large_value_that_has_lost_pieces`, which required the false OK.

**Since 0.5.0.** What needed a running node in a format before 4 can't happen, as [no link is made with one](../one-earlier-release.md). Its tests and cases are gone.
