# A version that the old source had destroyed returns when it follows the new one (open)

**Found by** a test of the new copies, before their release.

**How it shows.** A client destroys a key's current version at the old source, and that never reaches the target. After the promotion, the key is saved at the new source, which keeps the version. The mirror back brings it to the old source, with no divergence, and `--overwrite` doesn't list it. No value is lost.

**Cause.** A row that the target lacks counts as destroyed there only if the source hasn't written it since the sites were equal. A version that turns from current to kept, or back, is written anew, and its row doesn't say when it was first written in the cluster's time.

**Until it is fixed,** destroy the version again at the new source. A fix could look for the target's note of each destroyed version among the source's changed rows.

**Test.** `the_old_site_keeps_a_version_destroyed_that_the_new_one_has_replaced` is expected to fail.
