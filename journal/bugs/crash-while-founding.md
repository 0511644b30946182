# A crash while founding left three sound nodes unavailable for good

**Found by** the round's opening check of replication. All three founders were killed after the first had founded the cluster, and before the others had stored that.

**Cause.** The genesis names each founder's boot as the epoch in which its replicas began. A restarted founder drew an unrelated one, and so passed for an emptied disk. Two such gaps are a majority.

**Fix.** A marked folder stores an epoch at its first start, and each boot follows that until it has a charter. A restarted founder is then in doubt, and has no gap.

**What was not done.** To take that epoch from the mark needs no new field. But a copy of the folder from just after `init` would then pass for the real one, where now it has a gap.

**Test.** `two_founders_that_end_as_the_cluster_is_founded_are_not_taken_for_emptied_disks`, seen to fail.
