# Switches erase the rules of a site that has lost nothing

**Found by** the round's second check of the operator's tools.

**How it showed.** A mirror's target was recovered, and the mirror mended it. The sites were switched and switched back, each with exit 0 and no warning, and `rule confirm` was run only then.
Both sites had lost every `--expire` and `--for` for good. By reading, lifecycles go too, and so do a recovered source's rules at its first switch.

**Cause.** `copy_settings` (`http/src/copy/settings.rs`) gives unconfirmed rules without all that deletes, and doesn't say so. The other site takes those for its own at its promotion, and the mirror back then replaces the originals.
A restore names such an omission, and fails.

**Fix.** The settings say whether they lack anything that is unconfirmed, and `--switch` then refuses before it locks the source. A mirror goes on without those times, and brings them once they are confirmed.

**Cost.** A planned switch waits for `rule confirm`. A promotion after a disaster gives the rules without their times. At first it didn't say so. Now each seal notes that in the plan, and the promotion warns.

**Test.** `an_expiry_that_recover_may_have_revived_is_copied_only_once_it_is_confirmed` (`cli/tests/cluster/mirror/rules.rs`).
