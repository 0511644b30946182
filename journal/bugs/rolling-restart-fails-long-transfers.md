# A rolling restart fails transfers that take over 10 s

**Found by** the round's first check of clients.

**How it showed.** At 2 MB/s, `get` of 48 MiB and `cp -r` from the store failed in every rolling restart, and `put` of a file in most. A Python scan that was read for 24 s got `ScanBroken` when the node's 10 s ended. All knew three nodes. A put of a file, of 17 s in all, outlasted a kill of its node at 3 s, and failed at once after one at 12 s.

**Cause.** A node gives its requests 10 s. `Download::next_bytes` in `client/src/read.rs` and `download_folder` in `cli/src/data/copy.rs` never go on elsewhere. `keep_trying` in `client/src/transport.rs` counts `timeout` from the first byte, so an upload that has moved for 10 s gets no second attempt.

**Fix.** A download goes on where it broke, with `Range` and `If-Match`, for as long as each try brings bytes. The first four long attempts at a large upload use up none of the timeout. `cp -r` begins again, up to four times, since it copies one point in time. It names any file from an earlier pass that the last did not write.

A program's own scan still fails with `ScanBroken`, as its snapshot ends with its node.

**Tests.** `a_broken_download_goes_on_with_the_same_value` and `a_large_upload_that_has_outlasted_the_timeout_gets_another_attempt`. `a_broken_download_leaves_the_old_file` now has the second try refused.
