# A full target with many rules couldn't be promoted

**Found by** reading, in the round's last check, and then shown with 60 rules. Release 0.7.0 has it too.

**How it showed.** `--promote` said that the target was full. The prefix stayed locked, so no delete could make room.

**Cause.** An unlock writes the tables of rules and of buckets. A full node took a write of the system range only if its value was short enough to lie in the index.

**Fix.** A conditional write there, which frees the value that it replaces, may take up to an eighth of the log's reserve.

**Test.** `a_full_target_with_many_rules_is_promoted`.
