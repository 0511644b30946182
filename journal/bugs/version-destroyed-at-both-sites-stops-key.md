# A key was no longer mirrored after its newest version had been destroyed at both sites

**Found by** the round's opening check of plain use, in release 0.5.0.

**How it showed.** 10 of 10 keys became conflicts.

**Cause.** The value that came back at the target had lost the mirror's mark.

**Fix.** On a conflict, the mirror looks whether the target's value was brought back, and whether the source has that version with the same date. Then it may be replaced. That needs no format, and mends the conflicts that exist.

**Test.** `a_key_goes_on_being_mirrored_after_its_newest_version_was_destroyed_at_both_sites`.
