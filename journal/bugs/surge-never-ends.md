# A short overload became an outage that did not end

**Found by** an open loop whose callers give up after 2 s and try twice more. After 15 s at twice capacity, or a cut of 4 s, over 90% of saves went on failing at 60% load.

**Cause.** Every queue served the oldest first, and no event told the node that a caller had left.

**Fix.** [The scheduler](../scheduler.md).

**Tests.** `a_surge_ends_though_callers_give_up_without_warning_and_try_again` and `no_write_is_begun_for_a_caller_that_has_left_or_whose_timeout_has_passed`.
