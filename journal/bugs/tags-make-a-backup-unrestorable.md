# One user's tags make a backup unrestorable, and stop a mirror

**Found by** the round's second check of clients.

**How it showed.** A token for one folder put a value with 8,000 bytes in the attribute `x-amz-meta-mtime`, and then gave it ten long tags through S3. The value had 14,448 bytes of attributes, where 8,192 are the limit. `backup` then exited with 0, but `restore` refused the whole archive, also with `--partial`: "nothing was restored". So no other user's key came back. `mirror --once` tried that row again and again, and was stopped after 25 s. Release 0.7.0 can't restore such a backup either.

**Cause.** `retag` in `s3/src/tags.rs` checks the size with `attributes::for_copy`, which leaves out what a copy drops. That includes rclone's two notes on a value from the HTTP API, and any `x-amz-checksum-` attribute, and those may have any size. It then writes all the attributes, and no leader checks their size. `check_storable` in `backup/src/check.rs` and a mirror's target do check it.

**Fix.** Tags are refused unless all that is written fits. Restores and mirrors take up to 16 KiB of attributes, which covers whatever release 0.7.0 let through.

**Tests.** `tags_take_no_value_past_the_limit_on_attributes` and `a_value_that_release_0_7_0_let_past_that_limit_is_restored_and_mirrored`.
