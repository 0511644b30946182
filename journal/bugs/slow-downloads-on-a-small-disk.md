# On a small disk, slow downloads still shut out large requests

**Found by** the [first fix](slow-downloads-shut-out.md), which left it. It is fixed for writes, and still open for large reads.

**How it showed.** Beside 340 slow readers of 8 MiB on a disk of 3 GiB, another client's gets and puts of 10 MiB got 429.

**Cause.** Once the temporary files were full, each further slow download kept its memory, until they had all of it.

**Fix.** A client is known to be slow only after its 200, so the limit has to come before. While the files might not have room for all that reads could hold,
reads are let in only while they hold under half of the budget. Small ones go out of turn, as ever. In the case, all puts now get 200.

**Why large reads stay refused.** A download that has its 200 needs its version until it ends, though the key may be overwritten. Memory and the disk hold only so many
such versions, so with enough slow clients a node must refuse a get or break one off. It can't refuse only the slow ones, since it doesn't know them yet.

| Option | Why not |
|---|---|
| Break off a slow download that has no room | It breaks the promise that none is |
| Drop its bytes, and read the rest again in windows | The same, whenever the key is overwritten. A delta would be rebuilt for each window |
| The same through a scan, which keeps the version | That needs the disk's free space too, and the store ends a scan to get it back |

**Cost.** A `statvfs` for each read of 1 MiB or more, and for most pages of values. With the files full, large reads are refused once slow ones hold 64 MiB, not 112.
A disk with under 512 MiB free is always in that state.

**Tests.** `slow_readers_for_whom_the_spool_has_no_room_stop_neither_puts_nor_small_gets`. The case `slow-downloads-on-a-small-disk` shows the rest, and is expected to fail.
