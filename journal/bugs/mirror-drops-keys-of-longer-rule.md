# A mirror lacked the keys that a longer rule had spared

**Found by** the round's opening check of backups, standbys and the mirror, in release 0.5.0.

**How it showed.** The target expired them by the old rule. It had 0 of 100, with a lag of 0.5 s. After a switch, the first site lost them too.

**Cause.** The target answered that such a value was unchanged, and the mirror noted the key as equal.

**Fix.** The refusal has a name of its own, and the key is tried again until it is copied or deleted, or becomes a conflict. Before format 6 the pass is repeated instead. Each part of 0.5.0 is compared once. See [the decision](../unsettled-passes.md).

**Test.** `a_key_that_only_the_target_has_expired_holds_the_lag_up_and_is_copied_again_once_it_can_stay`.
