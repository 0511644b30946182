# Purge, and deleting a prefix

## The problem

Searching a node's files for a deleted value's bytes found them, for as long as nothing else was written there. And
`rm -r` listed keys and sent them back in batches, each key an entry of its own: 25,000 a second.

## Erasing

| Choice | Options | Why |
|---|---|---|
| Free blocks | Write zeros; copy the live values out and remove the file; punch and reserve again | Zeros cost the free space, and copying the live space: for 5 TB at 105 MB/s, 13 hours. A punch costs a call for each hole. It leaves the bytes on the device, but so does every file that cleanup has ever removed |
| A block shared with a live value | Write the block again with the dead part zeroed; move the live value | A torn write would harm an acknowledged value. Moving needs no cascade: what it leaves in the next block is a copy of a value that was live |
| The journal | Push the head round the ring once; overwrite what replay doesn't need | The head passes over the ring's end when a header doesn't fit, so a lap leaves old bytes. The same gap can lie between tail and head, which is why the journal remembers it |
| Replaced index tables | Wait for their readers; unlink them at once | A follower's catch-up can hold a snapshot for hours. Tables stay open, so unlinking costs their readers nothing |
| A delta's base | Put the value again; store a new blob under the same version; name the new blob | A put changes the ETag and the time. Caches and peers rely on a version's bytes never changing. So `Form::Rewritten` names its own blob, and the rewrite is an ordinary conditional write, with the same shipping, spares and repair |
| Knowing that a replica is current | A read's confirmation; an entry | A follower that is always a little behind never passes the first. A check of one key is an entry whose arrival each replica already reports |

Two cases were found by reasoning, not by a test. Cleanup may read a blob that has just died and copy it into a file that
has been erased, so during an erasure it looks again before it writes. And an unapplied entry may share a block with a dead
blob, so a node applies what it has stored before it erases.

The simulator's stories search its disks, with what a power cut could bring back. Each fails when one part is turned off:
moving out of shared blocks, breaking pins, punching, the journal, the index, waiting for a replica, waiting for orphans.
The first story alone missed the last three, as its traffic overwrote the small journal and its replicas caught up too fast.
600 random runs also passed with a purge begun on every node each 400 ms.

## Deleting a prefix

| Option | Cost a key | Verdict |
|---|---|---|
| An entry for each key, from inside the node | As a small put | Saves only the listing |
| An entry that lists keys and versions | 40 bytes of journal, and a lookup of 7 to 14 us | Short of the goal by its lookups alone |
| A tombstone for the span | None at first | Every read, count, snapshot and space account would have to know of it |
| **An entry that names a span of some thousand keys** | One step of an iterator, and one removal | Chosen |

A step's receipt is filed under its first key, and says where the next begins. So a repeat follows the same chain through
any splits and merges, and deletes nothing. That is also why steps go one at a time: with several ranges at once, a
repeat after a merge would begin steps at other keys, and delete later puts.

On three cores that other work kept busy, a million keys took 6.5 to 9.8 s with steps of 4,000, and 6.2 to 8.9 s with
steps of 8,000 and a listing that decodes no record. The noise was greater than the difference. The nodes spent 3.4 to 4.6 us
a key each, so those cores could give 220,000 to 290,000 a second at best. No one function had more than 6% of that. Listing the
next step while this one commits is the next thing to try.

Catch-up by changed keys reads them from the log, and at first passed over this entry, which names none. A follower that
had been away then kept the deleted keys. A story now shows that it doesn't.

## Names in receipts

Deleted keys' names were still in the index's tables 12 minutes after a purge. A search of the files by the way of deleting
found only those that were deleted with an idempotency key: a receipt is filed under its key's name. It expired in time, but an
idle index is never merged, so its bytes stayed. These were reasoned, not measured:

| Option | Why not, or why |
|---|---|
| Drop those receipts | A late repeat of a put would bring the key back |
| File them all under a hash of the name | They must sort with their keys to follow splits, merges and catch-up |
| Keep hashed ones in one table for the node | Two ranges would age one receipt, so replicas on different nodes could disagree on a repeat |
| Have the command wait, or fail | Every `rm` followed by `purge` would take 12 minutes |
| Each node erases again once they have expired | Built first. `purge` exited with 0 while the names were there, and the debt had to follow each copy of a range |
| **A purge files them under their range's first key, by a digest** | Chosen |

Catch-up, ageing and the dropping of orphans go by spans, so they needed no change. A split gives all such receipts to both halves,
and a merge files the upper range's under the lower's first key. That happens on the loop, so a range with over about 65,000 keeps
its bounds until they have expired. Each write with an idempotency key pays one SHA-256 and one more lookup that misses.

The receipt of a prefix's step also names the key at which the next step begins. That is masked with a stream made from the receipt's own name,
which a repeat brings along.

A range's bound is the beginning of a key's name too, and only a merge removes it. To fail for that would fail nearly every purge after `rm -r`
in a large cluster, for good. So `purge` succeeds, and names the bounds that no live key begins with.

The manifest was also overwritten in place and never cut, so the end of a longer one could keep a key at which a merge had paused.

## One prefix

Erasing one account should not cost the whole disk. The index is sorted by key, so `--prefix` rewrites only the tables that overlap the prefix. It
rewrites deltas and moves bounds only there, too. The log is harder, because a free block has no owner. These were reasoned, not measured:

| Option | Why not, or why |
|---|---|
| A row for each dead blob, under its key | One more index write for every overwrite, on every cluster, for a rare command |
| A trail of former places in the key's row | It grows with each save, and must outlive the key |
| A Bloom filter of prefixes for each segment | It must be durable before the blob is, and nobody knows how long a prefix will be |
| Zeros over the dead part of a shared block | A torn write would harm a live value |
| **Pass over the segments in which nothing has died since they were erased** | Chosen. It is a flag in memory, and costs writes nothing |

So the log's share follows all deletes since the last purge, not only the prefix's, and the first purge after a restart visits every segment.
A repeat was at first no quicker: a value that moved out of a shared block left a dead copy beside its other neighbour. Values that share blocks now move together.

`bench/run.py purge` loads 2 GB of drafts onto three reference disks, saves 4 GB over them, and deletes accounts of 100 keys. One run at `3d13832b`, in this order:

| Purge | Seconds | MB written by a node |
|---|---|---|
| One account | 12.2 | 483 |
| Another account | 9.9 | 343 |
| Everything, which rewrites all deltas | 12.5 | 475 |
| Everything again | 1.5 | 35 |

Since [the records of moves](records-of-moves.md), `--prefix` drops the outdated rows of all keys.

So a repeat is quick, but on so small a disk an account is hardly cheaper than the rest, probably because its values lie in most segments. Shorter packs, and wiping only the holes that are new, are the next things to try.

Searching the raw files found two leaks before the option was released. A scan of *other* keys held a block that a dead value shared. And the receipt
of `rm -r ada/` is filed under the key `ada`, just outside the prefix.

A third leak took back most of the saving in the index: [a moved value stayed under its old name](bugs/purge-leaves-a-moved-value.md).
The timings above are from before that fix.

Bounds are now [moved](bugs/purge-leaves-a-bound.md), which supersedes the paragraph on them above.
