# One decision on back-pressure

## The problem

Twelve conditions could delay or refuse a put, and a 429 didn't say which had. Two of them waited for the same slow
follower: one once 16 MiB was queued for it, and the [later one](lagging-followers.md) once it was half a second behind.

## Options

| Option | Verdict |
|---|---|
| Keep both rules for followers | No. The first never fired in a large cluster, where 16 MiB is many seconds |
| **Keep the one that counts time** | Kept. `overload` passes unchanged. Entries wait for a follower without their values, so bytes queued cost no memory |
| One budget in place of the disk's window and the two flights | Not built. They bound different things: unsynced bytes, proposals that can't be taken back, and bytes on one link |
| The reason in the refusal's text only | No. A program or a metric can't rely on that |
| **The reason in the error, as a header and a label** | Kept. Format 2 has no room for it between nodes, so until format 3 a peer's refusal says `unknown` |

The conditions that remain fall under eight reasons. A hand-over and a split are one reason, as are a stuck log, a full flight and a
lagging follower, since an operator does the same about each. Admission now asks about followers once for each range in a pass,
and not once for each write.

A write's wait is counted under what it last waited for. One that only stood behind others takes the reason of the last write that
had one.

## What it showed

On 24 machines under autosaves, the waits of a first load were nearly all `memory` and `leader` on the three founders, and
those of the steady state `followers`. No node waited long for its own disk.
