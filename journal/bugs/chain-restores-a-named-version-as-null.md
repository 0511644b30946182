# A chain restores as `null` a version that its source has since named (open)

**Who found it.** The check of histories with restores, in a few of 600 keys.

**How it shows.** A null version is saved. A newer one is written and destroyed, which gives the first an id. A cluster that is restored from the chain has it as `null`, with the right bytes.

**Likely cause.** The replay takes each id from the archive that has the version's bytes, and that was written before the naming. No fix was tried.

**Test.** `a_chain_names_a_null_version_that_its_source_has_named_since_it_was_saved`, which is expected to fail.
