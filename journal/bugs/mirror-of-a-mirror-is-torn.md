# A backup or a mirror of a mirror's target could have half of a batch

**Found by** a test of the new copies, before their release.

**How it showed.** Documents that a batch had moved had neither name at the third site.

**Cause.** A target installs a round range by range, and the second mirror's cut could fall in between.

**Fix.** If its source is a copy, a mirror reads that one's notes before and after the cut, and takes another unless no install was under way. So does a backup. [A later fix](backup-of-a-standby-may-be-torn.md) has the cluster do that, for standbys too.

**Test.** `neither_a_third_site_nor_a_backup_gets_a_cut_of_a_target_that_has_installed_half_of_a_round`.
