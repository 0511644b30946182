# A single node denied its last writes, if damage took them during a power cut

**Found by** the fix of [the log's lost end](journal-end-lost-unseen.md), which left it open.

**How it showed.** A single node acknowledged 20 puts and lost power at once. The journal's blocks with the last ten had become zeros. Those keys gave 404, with the status HEALTHY.

**Cause.** The mark followed the batches by up to 0.6 s. Until then their loss looked like a torn write, and a range with one voter has nobody to say otherwise.

**Fix.** A replica that makes a majority by itself counts its records as synced only once a mark covers them, and asks for that mark at once. So the loss of any write that it has
acknowledged is a gap, and the range refuses service until `recover`. The mark's file has two blocks that take turns, since a torn mark would take the one before with it.

We had rejected a second sync as doubling every put's wait. But only a sole voter needs it: with two, the other has the entry.

**What stays.** Damage to the last entry and to the newer mark, as a later check of this fix showed. What is left then is what a power cut during that write could
have left. Writing both blocks would only move the gap to damage of both, for a third sync or a mark that can tear whole. `the_loss_of_the_last_header_shows_though_its_mark_is_lost_too`
is expected to fail. That check also emptied the file under a running node on a full file system, and deletes then waited for room, as they would for a journal.

Also damage to the last 0.6 s on two nodes at once, which is beyond the fault model. A node whose start found no room for the
file has no marks until its next start.

**Cost.** None for a range with several voters. These are for a single node, in two runs of a debug build on a loaded machine, so only the bytes are exact:

| Load | Median put before, in ms | After | Written for each byte saved, before | After |
|---|---|---|---|---|
| 8 KiB, one client | 1.3, 2.2 | 4.2, 6.9 | 2.1, 2.4 | 3.1 |
| 8 KiB, 16 clients | 8.4, 8.6 | 6.7, 12.9 | 1.2 | 1.3 |
| 150 KB, one client | 2.0, 3.1 | 8.0, 8.0 | 1.04 | 1.07 |
| 150 KB, 16 clients | 11.0, 16.2 | 15.7, 18.7 | 1.02 | 1.04 |

**Tests.** `the_last_put_of_a_lone_node_is_never_said_to_be_absent` in the stories' `gaps.rs`, and `a_torn_mark_leaves_the_one_before` in the store's `seal.rs`. They replace the case
`zeroed-end-of-journal-goes-unseen`, which now passes unchanged. `a_single_node_serves_soon_after_power_cuts_under_load` in `sole_voters.rs` looks for false alarms, since random seeds begin with
three nodes or more.

**Since then** what stays open here has been [checked, and is a limit](../limits.md) in the manual. Its test is gone.
