# `mirror --overwrite` took a last copy, and undid deletes, without listing them

**Found by** a test of the new copies, before their release.

**How it showed.** A source was rebuilt from a backup, and a client saved a key there. The target's later value of the old source went. And keys that the target's clients had deleted came back, once a purge had taken their tombstones.

**Cause.** A mirrored value counted as merely behind if the source had a later one, whichever source it had come from. Deletes were found only by their tombstones.

**Fix.** Only a target that release 0.6.0's mirror has just left gets that excuse. Without tombstones, a key counts as deleted if the target lacks it, and the source hasn't written it since the sites were equal.

**Test.** `overwrite_lists_a_value_that_came_from_another_source_though_this_one_has_a_later`, and `a_drill_that_only_reads_ends_with_resume_and_one_that_writes_with_overwrite`.
