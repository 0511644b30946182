# After a switch, an expiry in a suspended bucket left the sites different

**Who found it.** The round's check of the last fixes to mirrors. It is a regression of [another fix](expiry-at-a-suspended-standby.md).

**How it shows.** A mirrored value expires above a kept null version. The new source spares that version, the first site erases it, and `mirror --once` exits 0.

**Cause.** `Replacement::plan` spares it whenever the value is a copy. That stays true after a switch, when no source is left to say whether it should go.

**Fix.** A copy is locked, and expires nothing. So once it is promoted, its values expire like any others, and the other site gets the rows that result.

**Test.** `an_expiry_in_a_suspended_bucket_leaves_both_sites_alike_after_a_switch`, now with `--switch`.
