# A standby kept a destroyed version that its own pruning had named

**Who found it.** The model of two sites.

**How it showed.** The source destroyed both of a key's null versions, one after the other. The standby kept the older for ever, and each restore exited 0.

**Cause.** Destroying the newer gave the older a name. It had been restored with no id, and a named version whose id is its own version counts as a client's.

**Fix.** An erasure by a restore or a mirror names no such version. Its id was never the source's anyway. A client's erasure at the standby still does, and that version then stays.

**Test.** The end of `a_standby_keeps_a_null_version_that_only_one_site_has_named`.

**Cost.** None. Only entries of format 6 name versions.

**Since then,** [a restore is a copy](../restore-as-a-copy.md), and this code has gone. A standby has just the backup's rows: `a_standby_destroys_a_null_version_though_a_drill_has_destroyed_the_one_above_it`.
