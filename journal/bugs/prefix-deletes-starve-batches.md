# Prefix deletes that followed each other kept batches out

**Found by** the work on [batches](../atomic-batches.md), which left it.

**How it showed.** Beside six clients that deleted a prefix without a pause, a batch with a key in that prefix got 503.

**Cause.** A delete waits until its span has no lock, and after a tick it bars new ones. A barred batch was sent away, even one that already had its lock, and tried again from the start.
By then the next delete had barred it.

**Fix.** They take turns. A barred batch waits for the bars that it has met, and passes later ones. One that already has a lock in the span passes at once.

**Test.** `prefix_deletes_and_batches_that_never_pause_all_succeed` fails without the fix.
