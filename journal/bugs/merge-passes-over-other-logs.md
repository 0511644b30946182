# A merge of incomplete copies lost a put that a follower's log had

**Found by** one seed of some thousands, in which every index loses rows.

**How it shows.** The range's last acknowledged put is conditional, and the third node is down. The leader logs one more entry, and all three indexes lose rows, the leader's of that key.
`recover` names no key, and the key has its earlier value.

**Cause.** The leader's later entry says that the put has committed. So its start replays the put, refuses it for want of the row, and drops it. The follower knows of no such commit, and keeps the
put in its log. The merge is made on the leader, whose log is longer, and takes only the others' rows. It does the same in format 4, and by reading so does release 0.4.0.

**Fix.** From format 5 on, the merging node asks for the other logs' unapplied entries. It takes the writes that are sure to match what it has applied, and applies those again that no merged
row or later tombstone supersedes. It passes over a copy with another generation, and a put whose blob no survivor lends.

**Rejected.**

| Option | Why not |
|---|---|
| Merge on the copy that has applied least | The longer log's end may be acknowledged, if another disk is old |
| Stop a replay at its first refused guess | That copy's rows then lack later writes, which a merge elsewhere may need |
| Keep the refused guesses for the merge | They need a place that outlives a checkpoint, with their blobs |

**Tests.** `a_merge_keeps_a_conditional_put_that_only_a_follower_has_yet_to_apply`, whose like for format 4 is expected to fail; and
`a_merge_takes_no_put_from_a_lagging_log_whose_key_has_been_deleted_since`.

**A doubt, from reading only.** A guess that took effect keeps its old `as_of`, so its entry doesn't count as shown. `drop_own_receipt` then removes its receipt, and if the second
application is void, a repeat could apply twice. No story has shown it.
