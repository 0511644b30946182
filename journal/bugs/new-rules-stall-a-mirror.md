# While new history rules kept coming, a mirror finished no pass

**Found by** the round's fourth check of the latest fixes.

**How it showed.** Tenants got history rules, several a second, and saved. No delete reached the target, and the lag grew.

**Cause.** [A key that waited for its rule](values-overtake-rules-at-a-mirror.md) made its pass begin anew, and each try met a newer rule.

**Fix.** The batch waits in place for the rules that it has read. Only after 10 s does its pass begin anew.

**Test.** `a_delete_arrives_while_new_history_rules_keep_coming`.

**Cost.** Meanwhile each such pass takes about 2 s, and holds one of the jobs.
With ten new rules a second, the lag still reached 10.6 s.

**The fix brought a stall,** which the round's last check found. A rule that was taken back within 2 s was never copied, so its batch waited out the 10 s, and with one such rule a second the lag reached 86 s.
A key now waits only while the present rules hold it up too. `a_delete_arrives_while_history_rules_keep_being_taken_back` failed four times of four without that, at 45 tenants; it now allows 50. A first form, with 100, passed on the old code too.

**Ended** by [the new copies](../copies.md). Each round copies the rules whole, and no key waits for one. The test is `a_delete_arrives_while_history_rules_keep_coming_and_going`.
