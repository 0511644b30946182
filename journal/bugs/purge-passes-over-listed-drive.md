# A purge succeeded beside listed drives that still had the deleted values

**Found by** a check of the promises from outside, before any release had drives.

**Cause.** The purge visited only the drives in the store's accounts. After a loss of the flash, the old drives are still listed and mounted, but belong to no account.

**Fix.** A listed path at which the node has no drive of its own fails the purge, by name, unless its label is blank.

**Test.** `a_purge_fails_while_a_listed_path_may_have_the_values_of_an_earlier_flash`.
