# A switch and a switch back destroy a versioned bucket's versions

**Found by** the round's second check of the operator's tools.

**How it showed.** The first site had `rule set --all --for 2s`, which spares versioned buckets. The bucket `docs` was switched to a second site, where its owner
enabled versioning, and then switched back. The first site then had a rule on `docs/` that nobody had set, and destroyed four of five versions.
The second site destroys them too, while it has the bucket.

**Cause.** The promotion sets the inherited rule on `docs/`, where `for` counts in a versioned bucket. Leaders don't look at `is_inherited`. On the way back,
`copied` (`access/src/locks.rs`) gives that rule with its `for`, while `inherited` drops the `for` of the first site's own. So they differ, and `unlock` sets it there too.

**Fix.** The `for` of a rule that is marked as inherited doesn't count in its own prefix's versioned bucket, and is not exported. On a prefix inside a bucket, it is dropped when that bucket is versioned.

**Cost.** None. A rule that release 0.7.0 has already set at the first site is mended too, since it has the mark.

**Test.** `a_rule_that_a_promotion_has_set_spares_a_bucket_that_is_versioned_later_at_both_sites` (`access/src/locks.rs`).
