# rclone missed changes that kept the size

**Found by** the round's opening check of what the manual and the journal admit, and a later check of the clients.

**How it showed.** `sync --checksum` kept the old bytes of a value of 17 MiB. A plain `sync` missed an edit of any object that rclone had uploaded. Both exited 0.

**Cause.** We gave rclone no MD5 of a large value, since that would take too long. And an edit keeps `x-amz-meta-mtime`, which rclone goes by.

**Fix.** A large value is read in the background, and rclone gets 503 until that is done. Each node remembers the result. Taking the MD5 at each large put would slow all of them, and leave out the stored ones. The stale date is hidden.

**Cost.** One read of each large value on each node that rclone asks.

**Tests.** `rclone_is_told_the_md5_of_a_large_value_that_came_through_http`, and its namesake for small ones.
