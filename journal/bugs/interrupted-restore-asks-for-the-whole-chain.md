# A standby asked for the whole chain after an interrupted restore

**Who found it.** The model of two sites (seeds 2034, 3078 and 3084). No release had it.

**How it showed.** A restore was killed, or lost an answer, just after it had changed a rule that deletes. Every later restore of changes failed, though the sites were equal.

**Cause.** The note still had the old rule. One that is at neither site was taken for [changed by hand at both](standby-lacks-keys-after-rule-is-changed-at-both.md).

**Fix.** Before it changes such a rule, a restore notes until when that could take nothing which the source keeps. Until then, the next restore doesn't mind that it has gone.

**Rejected.** Forgetting the rule before the change. If the restore ends there, the rule may go on deleting, and then be changed by hand.

**Test.** `a_standby_goes_on_after_a_restore_that_was_interrupted_as_it_changed_a_rule`.

**Cost.** One more field in the note's JSON. A node of release 0.5.0 drops it, as it does the rules' digests.
