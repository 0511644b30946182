# After `recover`, a lost value's date passed for the one before it

**Found by** the round's third check of the core.

**How it showed.** A cache that had the lost value got 304, and a resumed download joined the bytes of two values.

**Cause.** A later date holds for an item unless the item's own past says otherwise. A recovery raised only the past of absent keys.

**Fix.** A get gives an item from before its range's recovery that past too. Its own `Last-Modified` still passes. Rewriting each row would have taken time and room in the middle of a disaster.

**A fix that failed.** The first went by the range's era, and so doubted the dates of sound keys once their range had merged with a recovered one. The simulator's check of stamps caught that in 17 of 10,000 seeds.
It now goes by the recovery's own descriptor, which nodes keep until a purge.

**Not covered.** A recovery in format 5, or a merged range on a node that lacks that descriptor. A lost value from the same second. A write's condition still passes, and replaces a value that is older than the one that its client knew.
A rollback of all disks can't be told from a power cut, and the manual says so.

**Test.** `the_date_of_a_value_that_a_recovery_has_undone_does_not_hold_for_the_one_before`, seen to fail.

**Cost.** One more look-up of the key's replica for each get.
