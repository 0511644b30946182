# A purge's advice left versions

**Found by** the round's third check of the operator's tools.

**How it showed.** After `rule set ada/ --for 1s`, `purge --prefix ada/` failed again, with the same advice.

**Cause.** The purge covers the key `ada`, and that rule doesn't. Nor does it count under a longer prefix's rule. The advice also didn't say that it replaces a rule.

**Fix.** The advice has all the steps. It doesn't advise a rule for `ada`, which would erase the versions of `adam`.

**Cost.** None.

**Tests.** `following_its_advice_lets_a_purge_succeed_and_spares_the_neighbours`.
