# A mirror of a prefix overlooked a wider rule that deletes its copies

**Who found it.** The model of two sites.

**How it showed.** The target expired all keys after nine days, and the source had no rule. `mirror a/ --once` exited 0, with no conflict.

**Cause.** Release 0.5.0 hides wider rules from an access key with a prefix, so the source might have had the same rule. The mirror gave every source that benefit.

**Fix.** Only a source in format 5 gets it. A wider rule doesn't count if a longer one covers the whole mirror.

**Test.** `a_rule_that_is_wider_than_the_mirror_is_a_conflict_if_it_deletes_what_the_source_keeps`.

**Cost.** A request for the source's status every two seconds, while the target has such a rule.
