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

**Still open.** A rollback of all disks, to copies that were made between two puts of one key in one second. The fix would deny each range's last objects their own `Last-Modified` after every restart of a single node,
until they are put again. Their downloads could then never resume by date. We judged that worse, since a rollback of all disks is beyond the promises.

An undone date that is ahead of the clocks still passes too: one that a client gave, or from clocks that have since been set back. No survivor has a bound on it. The safe rule is to pass only an item's own date,
but a write never passes with that. So no write with a date would pass for any object from before a restart.

**Tests.** The stories in `dates/undone.rs`. Three are expected to fail. The others were seen to fail, but for the first, whose writes were seen to pass wrongly only on real processes.

**Cost.** One more look-up of the key's replica for each get, and one read for each write with a date. After a restart of all nodes, a date between an object's own and that restart gets a needless 200 or 412.
