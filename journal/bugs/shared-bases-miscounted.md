# A base that versions share was counted many times, or not at all

**Found by** the round's opening check of the store.

**How it showed.** Under `--every`, 24 MiB counted as 297, so no repair began. After some versions were destroyed, 100 MB counted as 400 bytes. And a cursor got 410 with 33 of 2,048 MiB in use, while versions expired.

**Cause.** A kept version noted that the next one counts their base. That note was left out under a period, and stayed when the next one went. Pins added up a base once for each version that died, though it was live.

**Fix.** A range counts each blob once for each client's key. An entry changes the count by what the store's table of owners says. That is only right while this node shares all that it could, so a range
with kept versions is counted again off the loop after it has changed, and after each start. That also mends the counts that release 0.5.0 saved. A pin is charged for a shared extent once, and only when no key has it.

**What was rejected.** Deciding it exactly from a version's two neighbours. The index walks only forwards, and finding the newer one by bisection would take about 15 seeks for each erasure, on the loop.

**Cost.** A node walks up to 10,000 keys a second for this.

**Tests.** The stories in `cleanup/counts.rs`, and `a_snapshot_costs_only_the_blocks_that_no_key_has` in the store's `shared.rs`. The simulator's check of the counts used the product's own sum, and so agreed with it.
It now adds up each key's distinct blobs.
