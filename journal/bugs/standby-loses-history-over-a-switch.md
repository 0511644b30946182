# After a switch and back, a standby could not get its history again

**Who found it.** The round's third check of the operator's tools.

**How it showed.** The second site lacked some versions, so its backup destroyed them at the standby. The first site's next backup had them again, and even the whole chain with `--overwrite` left them out.

**Cause.** A replay put nothing beneath a version that was there.

**Fix.** A standby that has yet to finish the last backup writes a key's versions again, from the first that it lacks or has out of order. Each takes its earlier copy's place, by its id. It does so only if all of the key's versions were restored.
Going by the order also mends a rewrite that was interrupted.

**Test.** `a_standby_gets_back_the_versions_that_a_second_site_s_backup_lacked`.

**Cost.** Those versions are written twice, and their `for` begins again.

**Since then,** [a restore is a copy](../restore-as-a-copy.md), and this code has gone. A mirror's target has all versions: `a_chain_that_goes_back_and_forth_between_two_sites_leaves_a_standby_all_its_versions`.
