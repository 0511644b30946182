# A delete that never left the lost site was undone

**Found by** the round's third check of the manual.

**How it showed.** After an unplanned switch, the reverse mirror copied back each key that the lost site had deleted last. It gave a warning, and exited with 0.

**Cause.** It took that for a stray delete at a target.

**Fix.** A reverse mirror's part begins with `unsent_deletes`. Until it has seen all of the target's earlier changes, a key that the target lacks is a conflict, if the source's value is from before the switch.
From then on the note names just those keys, so that other deletes at the target are undone as before.

**Traps.** A part that had a conflict needs the old part's time too. The old mirror's last writes come back as changes of the source, and undid such a delete with no warning at all. A key that the new source has written since is no conflict, nor is one that it is about to expire.

**Test.** `after_a_disaster_a_delete_that_never_left_the_old_site_is_a_conflict`.

**Cost.** One field of format 6 in a note. Keys that the old site has lost by `recover`, or has expired by an older rule, are conflicts too, until `--overwrite`.

**A wrong message.** In a part that had conflicts, a key that the target never had looks like one that it deleted. The conflict said that it *was* deleted, and advised deleting the only copy.
The round's last check found that. It now names both causes. The mirror still can't tell them apart.
