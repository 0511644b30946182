# A version that the old source had destroyed returned when it followed the new one

**Found by** a test of the new copies, before their release.

**How it showed.** A client destroyed a key's current version at the old source, and that never reached the target. After the promotion, the key was saved at the new source, which kept the version. The mirror back brought it to the old source, with no divergence, and `--overwrite` didn't list it.

**Cause.** A row that the target lacked counted as destroyed there only if the source hadn't written it since the sites were equal. A version that turns from current to kept, or back, is written anew.

**Fix.** Such a row now keeps the stamp since which its key has had that version (`Item::first_stamp`), in 12 bytes. A version from before the sites were equal, that the target has in no row, has been destroyed there.

A tombstone for each destroyed version would have cost less. But a purge erases it, and a purge is what often follows. Dates don't tell either, since clients give them, and moves keep them.

**Test.** `the_old_site_keeps_a_version_destroyed_that_the_new_one_has_replaced_or_brought_back` and `a_drill_at_a_third_site_keeps_a_version_destroyed_that_has_been_replaced_since`.

**Later finds.** A change of tags puts the same version again, and lost that stamp. A target that had destroyed its only version followed as an empty one. And tags that only the target had were not listed.
See `the_old_site_keeps_its_only_version_destroyed_though_the_new_one_has_tagged_it` and `the_old_site_keeps_tags_that_never_left_it`.
