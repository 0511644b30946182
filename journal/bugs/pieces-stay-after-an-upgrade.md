# A value that was replaced during the upgrade kept its pieces for ten minutes

**Found by** one seed of 6,000, before any release had [dirty bundles](../dirty-bundles.md).

**How it showed.** A collector heard of format 5, made its last walk, and found a bundle wanted. The manifest's leader had not heard yet, and replaced it with no flag.

**Cause.** The next walk came only ten minutes later.

**Fix.** A collector that has seen format 4, or a record of it, goes on walking for those ten minutes.

**Test.** `a_value_that_a_leader_of_format_4_deletes_just_after_the_upgrade_goes`.
