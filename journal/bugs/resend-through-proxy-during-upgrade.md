# During an upgrade, pyarrow's delete applied twice behind a proxy

**Found by** a later check of the fixes to S3's retries. Neither release did it alone.

**How it showed.** Behind nginx with `keepalive`, the first sending went to a node of 0.3.0, and libcurl's resend to an upgraded one. That deleted a later put.

**The cause.** A node of 0.3.0 leaves no mark. The upgraded one allowed for that only on a new connection, which says nothing behind a proxy.

**The fix.** It allows for it behind a proxy too. Until `finish-upgrade`, a like call there may so get 504.

**Test.** `a_resend_through_a_proxy_meets_an_attempt_that_left_no_mark`.
