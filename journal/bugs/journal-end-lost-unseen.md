# After a reboot, the loss of the log's last entries went unseen

**Found by** the checks before release 0.3.0, from reading, for a file of values. The journal's end was what the fix of
[a zeroed journal](journal-damage-goes-unseen.md) left open.

**How it showed.** A node acknowledged writes, and its machine rebooted within 30 s. If the journal's last headers were damaged, or a file of values that
held them was cut short, a range with no other copy denied those writes, with the status HEALTHY.

**Cause.** Only a later header shows that a batch had been synced. We had argued that nothing durable can follow the last ones, but that holds only if
something must follow *before the acknowledgement*. And a short annex was forgiven, since it may have been cut before it was named.

**Fix.**

- Twice a second, if the log has moved, a *mark* beside the seal says how far it is synced. It is an empty header, so replay finds it as it finds the others.
  No put waits for it. It shows any damage to the batches before it, in the journal or an annex.
- A segment's last block is read before the segment becomes an annex, and its second name has that length. A file that is shorter at a start has been cut
  since. One that was cut earlier never becomes an annex, so the false alarm that once stopped a range can't recur.

| Other option | Verdict |
|---|---|
| The mark in the seal's block | A torn mark could break the seal, on all nodes in one power cut |
| Fill the ring with a pattern, so that zeros are damage | It sees only zeros, and only in the journal. A header may have a block of zeros, and a purge writes them |
| A mark in every batch's round of syncs | An annexed batch would sync two files again, and the last batch would still be unseen |
| A second sync before each acknowledgement | It closes the window, and doubles every put's wait for the disk |

**What stayed open.** Damage to only the batches of the last 0.6 s before a power cut. [A sole voter now waits for the mark](lone-nodes-last-writes.md).
The mark has since [moved to a file of its own](earlier-journal-goes-unseen.md).

**Cost.** A block of the ring, two writes of 4 KiB a second under load, and one read for each annex and checkpoint. Release 0.3.0 skips the mark and the lengths, so
there is no new format. The test `larger_batches_are_written_once` now counts the marks too.

**Tests.** `the_loss_of_only_the_last_headers_shows_with_no_witness_once_the_log_has_been_marked` and `a_mark_that_is_torn_short_or_missing_shows_no_loss` in the store's `seal.rs`;
`after_a_reboot_an_annex_that_is_cut_short_does_not_pass_for_a_torn_end` and `a_file_that_was_cut_before_it_was_named_gets_no_headers_and_shows_no_loss` in its `annexes.rs`.
