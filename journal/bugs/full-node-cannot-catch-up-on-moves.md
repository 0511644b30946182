# A full node can't catch up on moves between ranges

**Open.** Found by the simulator (seed 9002461 of `dfaa8a9a`, `not verified`). Three equal nodes were full. One was down for 5 s, while rows of 8 KB were moved between folders.
It caught up in all ranges but the two with those folders, and for 90 s logged that its index had no room for them. Its index had 1.71 MB, and the others' 1.28.

**Cause, by reading.** A copy [frees no moved value](full-node-drops-renamed-values.md) until it holds the row that takes it over, so it needs room for both for a while. That is the stated price of that fix.
Here the room ran out with both ranges half done. Why the rows that it did get freed none was not traced.

Nothing was lost. The node's log says to delete keys, or add space.

**Test.** None. The `--crowding` runs draw it, and take it for a failure.
