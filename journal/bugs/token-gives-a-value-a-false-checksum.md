# A token gave a value a false checksum

**Found by** the round's opening check of access rights.

**How it showed.** A put with the attribute `X-Amz-Checksum-Sha256` and the hash of other bytes had `HeadObject` report that hash.

**Cause.** The test that guards such attributes minds case, and the one that makes headers of them didn't.

**Fix.** An attribute becomes a checksum's header only if the guard covers it. That also holds for values that are stored already.

**Test.** `an_attribute_counts_as_a_checksum_only_if_no_client_may_give_it`, seen to fail.
