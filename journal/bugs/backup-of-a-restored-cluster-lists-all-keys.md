# After a restore, each backup of changes listed all keys

**Who found it.** A check of copies, before their release.

**How it showed.** With no rule anywhere, a backup of one change among 20,000 keys took 372 KB at a restored cluster, and 9 KB at its source.

**Cause.** Staged rows lie among a key's kept versions, so staging one set the flag that has a range look there. A scan took that flag to mean that versions may have been erased.

**Fix.** Staged rows have a flag of their own.

**Test.** `a_copy_s_versions_can_be_listed_since_a_point_until_it_has_a_kept_one`.
