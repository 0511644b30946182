# A value that a rule spared expired once it was tagged or restored, if its date lay ahead

**Found by** a test of upgrades, before the release.

**How it showed.** Release 0.6.0 had restored files with dates a year ahead, and a rule of expiry came later. After a change of tags, or `restore --overwrite`, the value went within the rule's time.

**Cause.** Both put the value again with its date. That was later than the rule's, so the leader brought it under the rule, and then gave it the present as its date. `rule_since` could only say that a rule holds.

**Fix.** `rule_since` now names the rule whenever the dates would mislead, either way. A change of tags keeps a date that lies ahead. Where the rule has no serial, a restored value that it has spared gets a date just before the rule's.

**Left.** Under such a rule, a key that is restored with all its rows keeps its date, and expires when that has come, as in 0.6.0.

**Test.** `a_rule_spares_an_earlier_value_that_is_dated_ahead_also_once_it_is_tagged_or_restored`.
