# A merge of incomplete copies brought back deleted keys and destroyed versions

**Found by** reading. The simulator's runs with three damaged indexes made no deletes, and stopped checking versions at a recovery.

**How it shows.** One node misses a delete, or the destruction of a version. All three indexes then lose rows, and `recover` merges them. The key or the version is back,
though two copies had lost nothing near it. A value that one copy had as current, and another as kept, was listed twice.

**Cause.** The merge took the union of the copies' rows. A missing row said nothing, since a node forgot where its index had lost rows. A tombstone said nothing, since a replay might have guessed it.

| Option | Verdict |
|---|---|
| Believe every tombstone | A conditional delete that is replayed on an outdated row would take away a value that was never deleted |
| Give each destroyed version a tombstone | A row more for each that expires, which a purge must then erase. Tombstones also expire, and a full index leaves none |
| Let the copy with the longest log win, for each key that it has not lost | A copy's row may lack its blob, and the merge already joins rows to other copies' blobs |
| **Drop an item if any copy is sure that its place was empty later** | Chosen |

**Fix.** A salvage notes how far each replica had applied, and which keys are suspect: those in the lost spans, and those of replayed entries whose verdicts rest on such keys. It marks their new tombstones as guesses.
Any other tombstone is sure, and so is the absence of any other row. The note is void once a copy changes the replica's generation. Last, each history keeps one row of each version.

A loss of the node's own state makes all its keys suspect. Its tombstones still count, but it can't tell of a destroyed version.

**Tests.** `index_loss/absences.rs`, and a merge after a move in `batches/borrowing.rs`. The simulator's runs with three damaged indexes now delete keys and destroy versions, and check every history afterwards.
After any other recovery it checks that no version is listed twice, and all that was saved or destroyed since.
