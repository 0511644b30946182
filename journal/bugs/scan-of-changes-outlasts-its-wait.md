# A scan of changes with a wait of 2 s took 17 s

**Found by** two records of features under faults, of release 0.6.0.

**Cause.** It is no wait that ran over. In the record that we could follow, the scan had 151 changes, so it never began to wait. Each page after the first makes a read, so that a side that is cut off
serves nothing. Once an answer has begun it can't become a 503, so such a page is tried for 20 s (`MIDWAY_PATIENCE`). The record also timed all requests for a `limit`'s cursors as one.
The nodes' logs were not kept, so we can't say which fault held up which page.

**No fix.** To end at the wait's time, the scan would have to break off and lose what it had sent. [The manual](../../docs/changes.md) already says that a first scan is never cut short.

**Test.** `a_first_scan_that_has_found_changes_outlasts_its_wait_to_give_them_all` shows the same on purpose.
