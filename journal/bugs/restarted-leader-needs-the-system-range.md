# A restarted leader took no writes under a rule while the system range was down

**Found by** the round's second check of the core.

**Cause.** A node had the rules only in memory. Half of all nodes had to vouch for a peer's copy. After a `recover`, it also had to read whether an admin had confirmed them.

**Fix.** In format 6 a node stores the table, with its serial and the system range's era, once no undone change waits for an admin. It turns to that only after a read of the system range has failed.
A range's noted serial tells whether it is recent enough, as for any copy. Nothing expires by it, and a recovery on the node drops it.

| Option | Verdict |
|---|---|
| Take any peer's copy that has the serial | It needs no format, but fails if all restart at once |
| Use the stored table from the start | A range that waits for a confirmation notes no change. A node that was down throughout would then go by older rules, though it could have read the right ones |

**Tests.** `restarted_nodes_keep_history_while_the_system_range_is_down` and the story after it, both seen to fail.

**Cost.** A row of up to 2 MiB, and a checkpoint after a change of a range's rules, at most every 10 s. A node whose index has no room stores none.
A node that is killed before that checkpoint still waits.

**Still open.** `nodes_that_crash_just_after_a_change_of_rules_take_writes_while_the_system_range_is_down` is expected to fail. More checkpoints would only shorten that time.
To end it, a follower would have to store the table before it acknowledges the note, which changes the protocol. That was not tried.
