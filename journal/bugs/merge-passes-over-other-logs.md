# A merge of incomplete copies lost a put that a follower's log had

**Found by** one seed of some thousands, in which every index loses rows.

**How it shows.** The range's last acknowledged put is conditional, and the third node is down. The leader logs one more entry, and all three indexes lose rows, the leader's of that key.
`recover` names no key, and the key has its earlier value.

**Cause.** The leader's later entry says that the put has committed. So its start replays the put, refuses it for want of the row, and drops it. The follower knows of no such commit, and keeps the
put in its log. The merge is made on the leader, whose log is longer, and takes only the others' rows. It does the same in format 4, and by reading so does release 0.4.0.

**Fix.** One rule holds in every format: [the preview names the key](recover-applies-a-refused-write.md) of each write that any survivor has logged and not applied. So no such write is lost silently.

From format 5 on, the merging node also asks for the other logs' unapplied entries, page by page. It takes the writes that are sure to match what it has applied, and applies those again whose
key has an earlier stamp than the entry can have got. It passes over a put whose blob no survivor lends, a write that was proposed in the same millisecond as its key's last change, and a log of
another range, from before a split. Those keys are only named.

**The first fix ordered entries and rows by generation and index, and had two faults.** It passed over a log of another generation, as after a suspension. And a guess that took effect keeps
the position of the row before it, so its entry was applied again, came out void, and lost its receipt: a repeated append then applied twice. Stamps have neither fault.

**Rejected.**

| Option | Why not |
|---|---|
| Merge on the copy that has applied least | The longer log's end may be acknowledged, if another disk is old |
| Stop a replay at its first refused guess | That copy's rows then lack later writes, which a merge elsewhere may need |
| Keep the refused guesses for the merge | They need a place that outlives a checkpoint, with their blobs |

**Tests.** The stories of `index_loss/merges.rs` from `a_merge_keeps_a_conditional_put_that_only_a_follower_has_yet_to_apply` on.
