# A mirror could skip a version that came back after a delete, and cut too many parts

**Found by** reading the mirror in the round's opening check, in release 0.5.0.

**How it showed.** Neither was seen to happen. The first needs a chain of mirrors, and the second a source of over 250 nodes.

**Cause.** A worker remembered each version that it had lately written, and not just the last. The first cut ignored the limit of parts.

**Fix.** It remembers each key's last state. The cut counts at most 250 nodes.

**Test.** `a_version_that_comes_back_after_a_delete_is_not_taken_for_written` and `a_source_of_very_many_nodes_is_cut_into_no_more_parts_than_a_mirror_may_have`.
