# A chain that went on at a second site restored no kept version

**Found by** the round's opening check of backups, standbys and the mirror, in release 0.5.0.

**How it showed.** 0 of 40 came back, and the restore succeeded.

**Cause.** A version's name in a listing has its site's stamp. So the later backup saved the versions again, but not the unchanged value. The restore put that value first, and could put nothing beneath it.

**Fix.** Such a value is put in a second reading of its archive. That mends the chains that exist too, which saving the value again would not. See [the decision](../replayed-histories.md).

**Test.** `a_chain_that_goes_on_at_a_second_site_restores_the_versions_that_it_saved_there`.
