# A mirror named only one conflicting version

**Found by** the round's third check of the operator's tools.

**How it showed.** It counted 262 conflicts and named one, so nobody could check them before `--overwrite`.

**Cause.** Each sweep warned only of its first.

**Fix.** Each process names each version once.

**Cost.** A line, and a digest in memory, for each.

**Tests.** `a_mirror_names_each_conflicting_version_once`.
