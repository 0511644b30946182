# A switch and a switch back destroy a versioned bucket's versions

**Found by** the round's second check of the operator's tools.

**How it showed.** The first site had `rule set --all --for 2s`, which spares versioned buckets. The bucket `docs` was switched to a second site, where its owner
enabled versioning, and then switched back. The first site then had a rule on `docs/` that nobody had set, and destroyed four of five versions.
The second site destroys them too, while it has the bucket.

**Cause.** The promotion sets the inherited rule on `docs/`, where `for` counts in a versioned bucket. Leaders don't look at `is_inherited`. On the way back,
`copied` (`access/src/locks.rs`) gives that rule with its `for`, while `inherited` drops the `for` of the first site's own. So they differ, and `unlock` sets it there too.

**Open.** `cases/switch-back-destroys-a-versioned-bucket-s-versions.py` shows it.
