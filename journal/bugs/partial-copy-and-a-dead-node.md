# Beside a dead node, a replica with no room to catch up stopped its range (reads fixed, deletes open)

**Found by** a later check of the fixes to storage. It came with [the fix that keeps a copy from filling the disk](index-fills-the-disk.md).

**How it showed.** n3 had no room for the keys that it had missed, and n1 then died. Of 40 gets, 10 got 503. Of 40 deletes, 37 got 504.

**Cause.** A replica that is copying votes, but takes no entries. So n2 could be elected, and commit nothing. Three things followed.

- A leader served no read before it had committed an entry of its own term.
- A delete was proposed all the same, and stayed in the log with its outcome unknown.
- With that entry stuck beside a full follower, the leader stood aside every few seconds, though nobody else could lead.

**Fix.** A leader has every committed entry, so it only needs its first commit to learn *which* of its inherited entries count. It now serves
the keys that none of those touches, on the word of a majority as before. Only its own reads use this, so nothing new is sent, and it works beside
release 0.3.0. A delete waits, and then gets 429, while the members that take entries make no majority. A follower that is catching up makes no leader stand aside.

`status` went on saying that such ranges "refuse reads and writes". The coordinator doesn't know whether a lagging replica confirms reads, and a leader that tells it would
need a new field. So the verdict now says what holds for every unavailable range: it refuses writes, and may refuse reads.

**What stays open.** Deletes, and reads of a key whose last write was under way as the node died. An inherited change of members or bounds blocks all of a range's reads.

A delete has to be durable on two nodes, and n3 is the only second one. We thought these through, and built none:

| Option | Verdict |
|---|---|
| n3 acknowledges, and keeps only the end of its log | n1 returns as n2's disk dies, and the delete is lost with only one disk. That breaks the first promise |
| n3 drops the row, if it has it | Its copy lacks rows anyway, so that proves nothing to n1 |
| n3 keeps the entries until n1 has them | Safe, but only for as many as its reserve takes, since deleting a key that it lacks frees nothing there. It also needs a replica with a log and no state, which elections, inquiries, splits and `recover` all assume not to exist |
| n2 becomes the only voter | That change needs a commit too, and one disk would then hold every write |
| A [stand-in](../keys-first.md) for n1 | Adding it needs a commit too. And n3 lacks room for the keys themselves |

A last look for a small fix found none. The third option is the only safe one: n3 would move its log to the snapshot's index, and store entries without applying them. Its log would then claim entries whose rows it
lacks, so each rule that goes by a log's end would need checking again, in the model too. A mistake there loses data, and this bug only refuses.

Where there is a spare node, the state no longer lasts: placement moves such a replica as in a drain. Before, it mostly left because its node was taken for slow, but not on every seed of the story.

**Cost.** While one member is down and another is catching up, a delete gets 429 after 3 s, as a put does. It used to wait longer, and might then get 504.

**Tests.** `a_replica_with_no_room_to_catch_up_still_confirms_reads`, `a_leader_that_commits_nothing_serves_only_the_keys_that_it_is_sure_of`, the transcript
`no_commit`, and the model's check of reads. `a_replica_with_no_room_to_catch_up_helps_to_commit_a_delete` and the case `partial-copy-and-a-dead-node` are expected to fail.
