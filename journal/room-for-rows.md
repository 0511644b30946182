# An entry is charged what applying it writes, before it enters a log

Freeing space takes a checkpoint, and a checkpoint takes all changes or none. The index's room was guarded by the length of each command, which was right while
one entry changed one row. With batches and kept versions, an entry of 50 bytes could write 48 MB. [Five cases](bugs/short-commands-fill-the-disk.md) wedged a full disk that way.

Where should the check be?

| Option | Why not, or why |
|---|---|
| Only on the leader | It doesn't know what other leaders send a node, nor what a returning one has missed |
| As each entry applies | That is exact. But elections, reads, merges and copies all take a committed entry to be applied at once, and the deletes that make room would wait behind it |
| Punch out dead blocks without a checkpoint | It would free a wedged node too. But blocks also die by cleanup and catch-up, which no replay repeats, and a mistake there loses values |
| **On the leader, and again on each follower as it appends** | Chosen. A follower already leaves out entries whose blobs don't fit, so no rule of replication changes |

The price is that a follower has to estimate, since the entries before this one may not have applied. `node/replicas/cost.rs` does that, and `storage/ledger.rs` keeps the sums.

| Trap | Answer |
|---|---|
| A move's source is put by an entry that has not applied | The ledger has the size of each item that is on its way |
| Looking up each old row would make followers wait for a cold index | With 512 MiB to spare, each row is taken to be the longest there can be |
| A batch that has committed must be resolved, room or not | The entry that prepares it pays for that, and keeps the room |
| Three leaders each take all the room, and each node then refuses the others' entries for good | A leader takes a third of what a node has reported, until it reports again |
| Files of values take the room that was promised, or have it as free blocks | They leave what is owed to the index, and give blocks back for a claim that waits |
| Which version an erasure brings back depends on all those before it | It is charged the longest row |
| Where another program has taken the room, nothing would ever fit | A sixteenth of the reserve may be removed in each tick, unless the index awaits a merge |

The same cost has the blobs that an entry gives to one more key, since [a new replica stores those again](bugs/copies-outgrow-the-disk.md).

## Left

- The ledger is in memory. After a restart, entries that were in the log have no promise, and the resolution of an open batch has to find room anew.
- More than three leaders that each send a node their whole share within one round trip can still overfill it. It then refuses entries, and keeps its room for checkpoints.
- Leaders of different ranges that admit large copies within one round trip don't see each other's. `status` then says that the node is overcommitted.
