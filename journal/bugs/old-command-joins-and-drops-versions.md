# An old command joined a backup, and dropped kept versions

**Found by** the round's opening check of backups, standbys and the mirror, in release 0.5.0.

**How it showed.** With one machine's command at release 0.4.0, a backup had 151 of 300 versions. Every command exited 0.

**Cause.** A full backup's plan had format 2, which 0.4.0 takes.

**Fix.** Every plan has format 4. A plan of an earlier format is refused too, since an old command could still join or finish it.

**Cost.** A backup in parts that is under way at an upgrade must be finished by its own release, or begun again.

**Test.** `no_plan_is_shared_with_an_earlier_release`.
