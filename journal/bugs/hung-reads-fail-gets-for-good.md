# A disk that hung on reads alone failed gets and saves for good, under HEALTHY

**Found by** the round's opening check of the core. Earlier checks stalled disks with `fsfreeze`, which lets reads through.

**How it showed.** Ten seconds into the hang, 38 of 50 gets on that node still got 503, though two other replicas had the values. The node kept its leaderships. An append that had
to read its value got 504, and so did every later put to that key, since the append kept the key's turn.

**Cause.** Only writes could make a disk count as stalled. An overdue job started a *write* as its probe, and that succeeded.

**Fix.** A read that makes no progress is a stall too (`storage/budget/reads.rs`), and overdue work on the index starts a read. [The design](../waits.md) has the limits.

**Cost.** Two comparisons for each read. A hang takes 2.2 to 3 s to notice, and the gets under way wait that long. A node that reads nothing doesn't notice.

**Tests.** In `stalls.rs`, `a_disk_that_hangs_on_reads_alone_counts_as_stalled_and_fails_no_get`, `an_edit_whose_read_hangs_goes_to_the_next_leader_and_holds_up_no_put` and
`a_scan_goes_on_at_a_peer_when_only_reads_of_the_index_hang`, each seen to fail. Random runs now hang reads too.
