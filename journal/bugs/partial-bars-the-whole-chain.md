# After `--partial`, the whole chain no longer gave a standby its versions

**Who found it.** The round's fourth check of the manual.

**How it showed.** A restore of changes left out a version that belonged beneath others, and was accepted with `--partial`. The whole chain with `--overwrite` then failed in the same words, until it had one more backup.

**Cause.** Only a standby that is given a new backup writes a key's versions again.

**Fix.** The note says that such versions were left out, and the whole chain then counts as new.

**Test.** `the_whole_chain_gives_a_standby_the_versions_that_it_has_accepted_to_lack`.
