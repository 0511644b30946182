# After a restore, the old mirror locks the site that has taken over

**Found by** the round's second check of the operator's tools.

**How it showed.** Two sites had once been switched and switched back. A mistaken `rm --all` was mirrored, so the target was promoted, and a backup restored there. When the old mirror was started again,
it locked that site, whose puts then got 409. No value was lost. The manual says that the old mirror refuses to start.

**Cause.** A prefix has one plan, and a restore into an empty prefix replaces the one that records the promotion. `join` (`copy/src/join.rs`) then finds only the source's plan from the earlier switch, and takes the start for a failback.

**Fix.** A new plan keeps the site from which the prefix last took over, and that plan's generation (`Plan::took_over`). The direction of a mirror goes by that too.

**Cost.** After a drill that has restored into the target, the mirror needs `--resume`, as after any other.

**Test.** `an_old_mirror_leaves_a_site_alone_that_has_taken_over_and_been_restored_into` (`cli/tests/cluster/mirror/switches.rs`).
