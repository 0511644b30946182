# A rule that `recover` had revived deleted the keys in every copy

**Found by** the second check of backups and the mirror.

**How it showed.** The source kept its 50 keys, as nobody had confirmed the rule. A mirror's target and a restore expired them all.

**Cause.** The rules were exported without that mark.

**Fix.** They carry it. The judge then treats all data as the target's own, and so withholds each change that shortens a life.

**Test.** `an_expiry_that_recover_may_have_revived_is_copied_only_once_it_is_confirmed`.
