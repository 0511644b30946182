# The index filled the disk, and the node never served or opened again

**Found by** the round's opening check of storage and cleanup (deletes, and a copy of small values), and its check of the leads (keyed puts).

**How it showed.** Three ways, each with no fault, on disks of 128 MiB.

- On a full cluster, 136,000 S3 deletes of absent names took all three file systems to 0 bytes. Nothing was served, and no node started.
- A node that copied 130 MB of values of 1,000 bytes stuck for good. With no keys left, the cluster still refused every put.
- 300,000 puts with idempotency keys stopped at 507, as they should. Five minutes later, ageing their receipts filled the disk.

**Cause.** Only blobs were admitted against the room. Receipts, tombstones, small values and rewritten rows all grow the index, and nothing
looked. With no room for a checkpoint no block comes free, the journal stays full, and a start fails.

**Fix.** One rule, in `storage/cleanup/squeeze.rs`: nothing lasting enters the index once half of its reserve is gone, and changes that
remove rows keep pace with merges in the other half.

- Each node tells its peers how its index stands, and a leader goes by the fullest voter.
- A follower that was away cuts short what it is sent: it leaves out committed small values, and takes only as many steps of ageing or
  of a prefix delete as fit.
- A copy that has no room still removes rows, and is made again later.
- Tables are at most 1/32 of the reserve, since a merge keeps a partly used table of each run. Once the ballast is spent, merges leave a
  quarter of it to checkpoints. Snapshots that keep replaced tables give way.
- Free blocks go back to the file system sooner, and a checkpoint starts sooner, so that a busy node doesn't count as short.

**What failed, or was rejected.**

- Waiting for a level of room. Where another program has taken the room, that level never comes, and receipts would never expire. The wait
  ends with a merge, whatever that has freed.
- Refusing every delete that frees nothing. A prefix delete has to cross empty ranges, so a trickle is let through. At a fixed 500 bytes
  a second it overfilled the simulator's small disks, and now shrinks with the reserve.
- A follower judged each message by itself, so a dozen ranges that aged at once overfilled it. Steps now share one allowance for each tick,
  and none is taken while checkpoints fail.
- A copy removed all the receipts that its leader no longer had in one step. That now goes by pages too.
- A round of ageing that has waited for half a lifetime gives up. The next round would otherwise start beside it, and receipts that one had
  just marked would be removed by the other.

**Cost.** On a full disk, deletes of absent keys with idempotency keys get 429 for up to 11 minutes. A node that is short finishes no
copy, so its replica stays incomplete until there is room. Near that point the whole index is rewritten for each 1/8 of the reserve that
changes. Below a capacity of 64 GiB the index has more and smaller files. A leader of release 0.3.0 refuses puts for a short follower,
but not deletes. No format changed.

**Tests.** The stories in `cleanup/index_room.rs`, the store's tests in `index_room.rs`, and those in `index/merge.rs`.
