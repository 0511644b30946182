# A value that a rule spared expired once it was tagged or restored, if its date lay ahead

**Found by** a test of upgrades, before the release.

**How it showed.** Release 0.6.0 had restored files with dates a year ahead, and a rule of expiry came later. After a change of tags, or `restore --overwrite`, the value went within the rule's time.

**Cause.** Both put the value again with its date. That was later than the rule's, so the leader brought it under the rule, and then gave it the present as its date. `rule_since` could only say that a rule holds.

**Fix.** `rule_since` now names the rule whenever the dates would mislead, either way. A change of tags keeps a date that lies ahead. Where the rule has no serial, a restored value that it has spared gets a date just before the rule's.

That was at first done only for a put, and only while its date lay ahead. So a key that was restored with all its rows, or after its date had come, still expired.
Both now get the earlier date. A row's is marked as shared, since the key's other versions may have it too. A bucket's lifecycle then counts from it, which is nearer to the true time of the write.

**Tests.** `a_rule_spares_an_earlier_value_that_is_dated_ahead_also_once_it_is_tagged_or_restored`, and the two `a_rule_that_is_restored_among_others_spares_a_value_whose_later_date_has_come`.
