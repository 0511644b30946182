# A merge of incomplete copies lost a put that a follower's log had (open)

**Found by** one seed of some thousands, in which every index loses rows.

**How it shows.** The range's last acknowledged put is conditional, and the third node is down. The leader logs one more entry, and all three indexes lose rows, the leader's of that key.
`recover` names no key, and the key has its earlier value.

**Cause.** The leader's later entry says that the put has committed. So its start replays the put, refuses it for want of the row, and drops it. The follower knows of no such commit, and keeps the
put in its log. The merge is made on the leader, whose log is longer, and takes only the others' rows. It does the same in format 4, and by reading so does release 0.4.0.

**Not done.**

| Option | Why not yet |
|---|---|
| Merge on the copy that has applied least | The longer log's end may be acknowledged, if another disk is old |
| Stop a replay at its first refused guess | That copy's rows then lack later writes, which a merge elsewhere may need |
| Keep the refused guesses for the merge | They need a place that outlives a checkpoint, with their blobs |
| Fetch the other logs' unapplied entries, where they match this log, and apply them first | It looks right. It takes a new call, and care for receipts that this copy has already |

**Tests.** `a_merge_keeps_a_conditional_put_that_only_a_follower_has_yet_to_apply` and its like for format 4, which are expected to fail.
