# After a restore, the old mirror locks the site that has taken over

**Found by** the round's second check of the operator's tools.

**How it showed.** Two sites had once been switched and switched back. A mistaken `rm --all` was mirrored, so the target was promoted, and a backup restored there. When the old mirror was started again,
it locked that site, whose puts then got 409. No value was lost. The manual says that the old mirror refuses to start.

**Cause.** A prefix has one plan, and a restore into an empty prefix replaces the one that records the promotion. `join` (`copy/src/join.rs`) then finds only the source's plan from the earlier switch, and takes the start for a failback.

**Open.** `cases/restore-lets-an-old-mirror-lock-the-site-in-use.py` shows it.
