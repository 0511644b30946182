# Stamps, tombstones, and dating a put as it applies

A leader dated a put before it queued. So it had to know of puts that had yet to apply, of its predecessor's, and of deleted values, which left nothing in the index. That took a table in
each node, a second in each leader, an order in the queue, and flags in a date's milliseconds. Eight bugs came of it, and two were still open: a second save was
[dated ahead](bugs/second-save-dated-ahead.md), and so was every new key [after a clock was set back](bugs/deleted-date-moves-all-others.md).
A feed of changes needs an order of changes and a record of deletes too.

## The design

Each entry has its leader's time of day and the cluster's time. Its stamp is the greater of the range's last plus one, and the cluster's time shifted by 16 bits. A delete leaves a tombstone.
A put is dated against the key's item or tombstone, on every replica alike.

An item keeps two bounds on its key's earlier values: their latest `Last-Modified`, and the latest time at which one could be read. With one bound, the 15 s after an
overwrite would have spoiled the date of every save within them. A range keeps the same two for the tombstones that it has erased. Those never move a date, and only cast doubt on it.

| Question | Options | Chosen, and why |
|---|---|---|
| The key's last date is ahead | Date in the present; share that second; take the next second | The next *whole* second. Sync tools want a key's dates to rise. Sharing spoils the new date. Always adding a second runs away under a lock that is taken twice a second; rounding up does so once |
| It is years ahead | Forget it, as format 4 did; let it bound all later values | It bounds later dates, but not the new value's own, if a client gave it. A clock that was set back says that the time between was used, and a given date doesn't |
| A restored value | Judge it as any other | No later date holds until 15 s after its restore, since a client may have read a newer value in the old cluster |
| Deletes of format 4 | A command that begins stamps; a floor of 15 minutes | The first stamped entry brings its leader's bounds. A command would race with the first puts of a new cluster, and the floor spoil every new date for that long |
| A leader that has yet to hear of format 5, in a stamped range | Apply its writes undated | They are void. It sees the range's stamps, and the next attempt has a time |
| Finding old tombstones | A table by due time; a walk | A walk, eight times in `changes.keep`. The table would double a delete's rows |
| A full index | | A delete then leaves no tombstone and raises the horizon, and the leader erases the others |
| Tombstones in `recover` | Let a later one delete an item | They are folded into the range's bounds. One may be a guess, and `recover` gives up no value |

The two tables have the tags `p` and `q`. A later tag would lie between tables that can be worked out again, and damage there would then have sent every replica copying.

## Cost

An entry of a put has about 10 more bytes, and its row 10 to 20. A put of an absent key looks for a tombstone, unless its range has never had one. The leader's two tables of dates are no longer read.

One build ran three nodes on four cores of a busy machine, in memory, for 123,000 puts of 8 KiB, a third of them new. The runs alternated.

| Format | User CPU of all nodes, in µs a put |
|---|---|
| 4 | 227, 164, 210, 209 |
| 5 | 210, 185, 207, 208 |

That shows no difference, and could not show one of a few percent. Profiles of the same load gave the look for a tombstone about 1.3% of user CPU, and the tables of dates
about 0.9%. So ranges that have had no delete now skip that look. In a large index, the job that finds a key absent also reads ahead for its tombstone. That was not measured.

## What went wrong

- The flag for a shared second was [lost in a backup](bugs/restore-loses-shared-date.md).
- A value that was deleted and then restored had its own date spoiled by its own tombstone. A tombstone now has a checksum by which to know that value again.
- The derived length of a record counts a skipped field that others follow as a null, though it is written in full. Every plain item now has a later field, so `Item` counts by hand.
- Catch-up counted a listed item by its size in memory, which grew. It now counts what was sent.
- A date that a client gave [held for a later value](bugs/given-date-that-has-come.md), if it was far ahead.

## What was deleted

The look at inherited dates in `Replica`, and the order of puts by date in admission. The other 400 lines are in `node/format4`, which nothing of format 5 needs but
the bounds of that first entry. They go with format 4. Old rows and backups keep their flags, which take two lines to read.
