# A purge called an account gone whose versions could all be read

**Found by** the round's opening check of the manual, as a user follows it.

**How it showed.** Under a rule with `--for 30d`, `rm -r` and `purge --prefix` ended with "what was deleted or overwritten is gone". All 20 values could still be read.

**Cause.** Kept versions are live to the store, and the command never looked for them.

**Fix.** Each step of a purge counts the versions that it passes. The command says how many are left, and how to erase them. With `--prefix` it fails if a deleted key has any, unless it is given `--accept-versions`.

**Cost.** A script that purges a prefix with deleted keys under a rule needs that flag. Before format 6 nothing is counted, and the command says that any kept versions are left.

**Test.** `the_purge_of_a_prefix_fails_while_a_deleted_key_there_has_kept_versions`, in the cluster tests.
