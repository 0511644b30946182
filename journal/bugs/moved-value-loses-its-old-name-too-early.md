# A moved value lost its old name at the target too early

**Who found it.** The review of the fix that [holds deletes back](lost-site-leaves-moved-keys-nameless.md).

**How it showed.** A value had no name at the target for some seconds: if its old name was put again, if it was moved on before the mirror had read it, or if the target had no room for it.

**Cause.** Only deletes waited, and they waited for a round of passes, whatever those had copied.

**Fix.** Each process follows the changes of the whole prefix, and remembers the size and checksum of every value that a batch has moved or copied, until the target has it. A key whose value at the target has such bytes waits, and so does the lag.
That orders a rotation of logs by itself, and lets a full target have just the deletes that are safe. A move that writes its value anew now sets the item's `origin`, so that a scan can tell it from a put.

**Traps.** Many values may be equal, so a key waits only for the moves that were known when it began to wait. A new name may be a conflict, so a move is given up after a round in which no part lacked room.

**Tests.** Those in `mirrored_moves.rs`.

**Cost.** Each process lists all the prefix's changes once more. While a move is on its way, each changed key is also read at the target. Such a move's item is about 12 bytes longer.
A target with no room for even one moved value now stays behind, where it used to delete the old names.

**Gaps in that fix.** The round's third check of moves found three by reading:

| Gap | Fix |
|---|---|
| What was left of a chain after 128 steps passed for a circle | Chains of any length are followed. Each link takes a pass or two |
| After any failed or slow scan, nobody waited | The batch fails, unless the source's status says that a range is down (`latest.rs`) |
| An edit under the new name changed the value's size, and took the mark from a value that had been stored whole | The edit keeps the mark. While the target lacks that name, all puts wait for it. A prefix purge now rewrites such values too |

**Left.** Keys that change places would wait for each other, so they don't wait. That needs an atomic write at the target. Nor does an overwrite wait while a range of the source is down, since the scan then fails,
and to stop copying all other ranges would lose more. An edit that is folded at once still takes the mark. And under a name that the target has, an edited move looks like any edit of a key that was moved long ago.
