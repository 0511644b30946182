# A restore never ended at an expired version

**Found by** the round's opening check of backups, standbys and the mirror, in release 0.5.0.

**How it showed.** The next version took 3 s to send, and the expired one went each time meanwhile.

**Cause.** With no rule to keep it, it was put again, for ever.

**Fix.** After the first expiry, each of the key's versions is kept by a delete straight after its put. Ten failures at one version fail the restore.

**Test.** `a_restore_ends_though_an_old_version_expires_whenever_the_next_is_on_its_way`.
