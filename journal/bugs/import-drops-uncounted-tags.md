# `import` dropped tags that no get had counted

**Found by** the round's opening review of the code.

**How it showed.** 100 of 200 objects lost their tags, with exit 0, where the key could read tags under one prefix only. A store that never counts tags lost over 180.
A store that answers `NoSuchTagSet` for an object with none had all such objects left out.

**Cause.** After one answer for tags, a missing `x-amz-tagging-count` passed for "none". Any 400 did too, though an expired session gets that.

**Fix.** It asks for every version's tags. Only the answers that mean "no tags here" stand for none: 405, 501, `NoSuchTagSet`, and a 400 that names the query.

**Cost.** One more request for each version with no tags.

**Test.** `tags_arrive_though_no_get_counts_them_and_an_object_with_none_needs_no_tag_set`, seen to fail.
