# Edits and appends

## The problem

At the peak, whole saves are 128 Gbit/s of bytes that the store already has. An autosave changes about 330 bytes of 40 KB, and
sent whole it wrote 3,000. Appends of 400 bytes, kept as keys of their own, wrote 10.6 times their size. The goals were 40,000
saves a second on three reference disks, at 2,000 bytes each, and 100,000 with folders in memory.

## Deciding an edit

| Option | Verdict |
|---|---|
| The front end gets the value, edits it, and puts it on a condition | Not built. The whole value travels twice, racing appends starve, and a refusal has no receipt |
| Each replica makes the edit as it applies the entry | Not built. Applying would wait for the disk, and do three times the work |
| **The leader works it out for one version, and the log voids it if the key has another** | Kept. A refusal goes through the log too, so it is linearizable and has a receipt, with no second path |

That alone would let a busy key void its edits for ever. So the leader gives a key's edits and its other writes turns. A round
takes all the appends that wait, each building on the last, and they share one commit.

## Storing it

Modelled bytes for each save, with a stored base of B = 9 KB and edits of e = 330 bytes, or 220 compressed.

| Option | Blobs | Besides | Verdict |
|---|---|---|---|
| One delta from the base, as for a whole save | √(2Be), 2,000 | 1,000 for the journal and the index | Not built. It saves only the network. An append to a megabyte would write 9,000 |
| A second level of deltas | 1,400 | 900 | Not built. A third blob for each get, and each append of a round would need a blob of its own |
| A chain of edits as blobs | 700 | 1,200, as the row lists them all | Not built. A cold get reads the chain |
| **A tail in the item, folded into a delta when it is full** | 600 | 500 for the journal, and the tail again at each checkpoint | Kept. Storage, catch-up, repair and `verify` need to know nothing of it |

A tail of T bytes costs about T/2 for each time that the index writes its row, and a fold √(2BT) in T/e saves. The sum is least
where T grows as the cube root of B.

We did not compose a tail's patches with the present delta, as we had planned. Only one save in five folds, so the search
costs little, and a fold stays the same code as a put.

## Not reading the value

The first version gave each item its value's checksum, and so read and decoded the base for every edit but an append. Each
leader has 70 MB of open drafts, more than its cache, and a disk gives 3,000 reads a second. So that could not have
reached the goal, and we did not measure it. An item with a tail now has the checksum of the value beneath it and the patches.
The price is that S3 gives no CRC64NVME until the next fold.

No coder touches a patch on its way into a tail. A fold is where a bug could reach all three copies, so it makes the value in two
independent ways and compares them.

That checksum depends on how the value is stored, which a version doesn't name: a purge's rewrite keeps the version, and folds the
tail. We first counted on turns to keep the two apart. But a new leader may plan an edit before it has applied the last one's
rewrite, and the item then matched its checksum on no replica. So an edit is also void unless its checksum follows from the item's.

A tail is begun only on a blob that all members hold, for the reason in [damaged bases](damaged-bases.md). So edits cost as
much as puts while a member is down.

## Measured

Three nodes and the client on one VM of 32 cores, in single runs of 6 to 28 s, on reference disks and with 512 workers unless a
row says otherwise. Bytes are the kernel's count, for each save and replica. The tail is that of a 9 KB base.

| Workload | Tail | Journal | Saves a second | Bytes | Peak MiB |
|---|---|---|---|---|---|
| `autosave`, whole | | 32 MiB | 22,200 | 2,440 | 550 |
| **`autosave --edits`** | **2 KB** | **32 MiB** | **29,000** | **1,790** | 553 |
| The same | 1.3 KB | 32 MiB | 27,900 | 1,800 | 549 |
| The same | 2 KB | 16 MiB | 29,000 | 2,320 | 522 |
| The same | 4 KB | 64 MiB | 30,200 | 1,950 | 609 |
| With 128 workers | 2 KB | 16 MiB | 15,800 | 2,540 | 469 |
| With idempotency keys | 2 KB | 32 MiB | 22,000 | 2,040 | 545 |
| In memory, with 1,024 workers, by the nodes' count | 2 KB | 32 MiB | 32,700 | 1,540 | 592 |
| `appends`, of 400 bytes | 2 KB | 32 MiB | 31,300 | 1,830 | 529 |
| `appends` to one key at a time, with 64 workers | 2 KB | 32 MiB | 5,500 | 1,690 | 135 |

- Both goals for speed are missed. Each node's loop was busy for 0.95 of the time, at about 32 µs a save.
  [A later entry](loop.md#where-an-edits-time-goes) brings that to 20. The disks were at half of their bytes, 70% of their writes and a third of their reads.
- We had expected the folds to cost most. With a journal of 16 MiB it was the index, at 1,400 bytes a save. A checkpoint comes
  whenever the journal is half full, which was before most open drafts had been saved twice. With 32 MiB the index takes 700.
- With 512 workers a node goes over its 512 MiB, whether the saves are whole or not.
- We tried a tail four times as long for a key that had changed since the last checkpoint. In short runs of appends it wrote
  1,590 bytes against 1,530, and to one key 1,340 against 1,030. It was not kept.

## What the checks show

The history checker takes an edit as a conditional put of the value that its client expects. An append's client can't know
that, so each append marks its bytes, and readers find the order in the value. The simulator catches two planted bugs:
`apply-edit-to-any-version` at seed 0, and `round-forgets-an-edit` at seed 16, both as `NotLinearizable`.
