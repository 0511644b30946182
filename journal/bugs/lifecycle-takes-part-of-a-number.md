# A malformed lifecycle was set as a harsher one

**Found by.** The round's third check of clients and connectors.

**How it showed.** `<Days>1,000</Days>` was stored as one day, and `<Filter>tmp/</Filter>` covered the whole bucket. Both got 200.

**Cause.** The XML reader of s3s 0.14 takes a number's leading digits, and skips text wherever it expects elements.

**Fix.** `skipped_xml.rs` walks every XML body once more, and refuses what that reader would skip. It has taken over the refusal of CDATA. The cost is a second pass over those bodies, which no put or get has.

**Test.** `a_lifecycle_is_refused_unless_all_its_text_has_a_meaning`, seen to fail.
