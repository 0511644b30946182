# A chain restored as `null` a version that its source had since named

**Who found it.** The check of histories with restores, in a few of 600 keys.

**How it shows.** A null version is saved. A newer one is written and destroyed, which gives the first an id. A cluster that is restored from the chain has it as `null`, with the right bytes.

**Cause.** The replay took each id from the archive that has the version's bytes, and that was written before the naming.

**Fix.** A listing says whether each version is named, and [a restore is a copy](../restore-as-a-copy.md) of the last one.

**Test.** `copies_have::a_null_version_that_is_named_after_it_was_saved`.
