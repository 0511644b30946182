# Passes that settle later

## The problem

A mirror's pass had two outcomes for a key: equal, or a conflict. Two kinds of key are neither for a while. One has expired at the target, and may or may not be about to expire at the source.
The other is deleted, but its value may be on its way to a new name in another part. Release 0.5.0 called the first equal, and deleted the second at once. Both lost data.

## The choice

A worker goes on with its passes, and keeps the state after each. Its note has the points and the lag of the last pass whose keys are all settled. So the lag and `--once` wait, new values
are still copied, and a worker that takes over finds the same keys again.

| Option | Why not |
|---|---|
| Fail the pass | Under steady expiry or deletes, no pass would ever end |
| Ask whether the source's rules make the key due | The source's clock, or a rule that the mirror's key can't see, may say otherwise |
| Let a target expire nothing until it takes over | It needs a new format, and a target whose mirror has stopped would serve expired keys for good |
| Note the times of passes, to release deletes | Different nodes' clocks would be compared. Counting passes needs no clock |

## Cost, and what is left

A delete arrives about 2 s later, and one part that is stuck holds up all deletes. A value that is moved twice within that time, or whose old name is put again at once,
is [followed by its bytes](bugs/moved-value-loses-its-old-name-too-early.md). That is the second of the ideas below, which we had all set aside. Its objection doesn't count: such a save is within the lag, and the source has dropped the value before it.

| Idea | Why not |
|---|---|
| Hold every overwrite back for a round too | By then a hot key has a later value, which needs a round of its own. It would never be copied |
| Hold an overwrite until the old bytes show under another name | A document that is saved and then renamed has other bytes at the target |
| The source marks a key that has been moved from, and only its next value is held | It mends one rename and one put. But a rotation of logs needs an order among the held keys, and a swap has none |
| The mark names the new key, and the mirror copies that first | A second move from the same name replaces the mark. And a purge would have to erase those names |
