# After `recover`, a lost value's date passed for the one before it

**Found by** the round's third check of the core.

**How it showed.** A cache that had the lost value got 304, and a resumed download joined the bytes of two values.

**Cause.** A later date holds for an item unless the item's own past says otherwise. A recovery raised only the past of absent keys.

**Fix.** A get gives an item from before its range's recovery that past too. Its own `Last-Modified` still passes. Rewriting each row would have taken time and room in the middle of a disaster.

**A fix that failed.** The first went by the range's era, and so doubted the dates of sound keys once their range had merged with a recovered one. The simulator's check of stamps caught that in 17 of 10,000 seeds.
The second went by the recovery's own descriptor, which a node that joins after a merge lacks, and a purge erases. It also left out writes, as the third check showed: a get had 412, but a put 200 and a delete 204.

**The present fix.**

- A merged range goes by its era again, and by the mirrors' fence, which each recovery raises and each merge keeps. Sound keys there are doubted too, which is safe.
- An item from before the cluster's present run counts as modified until that began. We had argued that a rollback can't be told from a power cut. That is true, but a needless 200 or 412 is right in both.
- A leader reads the key before it proposes a write with a date. If the date fails there, it proposes one that fails for every value. So no replica needs the rule, and a repeat still finds its receipt.
- A recovery marks the items of its range's last seconds, and those that it names, as sharing their dates.

Two mistakes in it were found at once. A batch that ends after the loss has a new stamp and an old date, so an item's date now counts as well as its stamp.
And the marks could take the room that the recovery's checkpoint needs. They now stop at half of the spare room, or 64 MiB, which leaves the rest unmarked.

The round's last check of the core found a third: the marks left out a value that an open batch had yet to give its key. A recovery now marks the intents too, however old, since the lost replicas may have ended them at any time.

The simulator's check of stamps now lets a get, and only a get, doubt more dates than the row does. It judges by the least that it has seen.

**What that left open.** A rollback of all disks, to copies that were made between two puts of one key in one second. The fix would deny each range's last objects their own `Last-Modified` after every restart of a single node.
A recovery with too little room for its marks. And an undone date that was ahead of the clocks.

**Blind spans,** from format 7 on. Each range stores the time of its last entry. Its first entry after a stop of all nodes, or a recovery, adds the span from 3 s before that, and no date in a span passes. It needs no room in the index.

- A range logs one empty entry 4 to 5 s after its last write. So only objects from its last seconds before a stop lose their own dates.
- It keeps 16 spans. To drop the oldest would be unsafe, and to join any two would cost a node that restarts daily nearly all its dates. So a span that no write came just before is *quiet*, and those are joined first.

The marks stay for keys that are known to have lost an earlier write, where a span would reach back too far, and for ranges in format 6. If they find no room, the span does reach back.
The leader's read before a write stays too: without it, no write with a date could pass during an upgrade.

[One limit](../limits.md#fast-clocks-that-are-set-back-beside-a-rollback) is left.

**A date that a client gave, and that lay ahead,** is in no span. So it passed for the value before, and so did the dates that later values inherited from it.

We tried to show 3 s before the present in place of such a `Last-Modified`, and undid that. A key's `Past` leaves out a date that is far ahead, so it didn't cover the date shown.
That then passed for the key's next value, with no fault at all: one that was restored with that date, or a put that took 3 s to commit. To doubt every value that follows a date which is far ahead would
deny the key its own dates until that day.

A rollback leaves no trace of the put, so such a date must never be given out. From format 7 on, the leader replaces it with the entry's time as it proposes the put. The date is then stored, so the key's `Past`
and the spans cover it like any other, and listings agree with gets. No replica needs the rule.

| Option | Why not |
|---|---|
| Refuse the put | A file from a machine with a fast clock could not be stored, nor could an archive with one be restored |
| Let no date pass that lies ahead | It passes once it has come. And S3's clients expect `If-Unmodified-Since` with a far date to pass |
| Store both dates, and show the earlier | Every listing, backup and rule would have to choose. Nobody needs a time of modification that has yet to come |

A program that gave such dates no longer gets them back. A mirror and an exact restore still keep a date that is stored already, as they must: see [the limit](../limits.md#fast-clocks-that-are-set-back-beside-a-rollback).

**Tests.** The stories in `dates/undone.rs`, of which that limit's is expected to fail; `a_given_date_that_lies_ahead_counts_as_the_present`; and `the_last_modified_of_a_value_that_is_dated_ahead_passes_for_no_value_that_is_restored_over_it`.

**Cost.** One more look-up of the key's replica for each get, and one read for each write with a date. After a restart of all nodes, a date between an object's own and that restart gets a needless 200 or 412.
