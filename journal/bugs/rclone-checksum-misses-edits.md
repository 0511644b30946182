# `rclone sync --checksum` missed edits that kept the size

**How it showed.** It missed 50 of 50 such edits through HTTP, and exited 0.

**Cause.** Those values have no MD5. With no hash on one side, rclone compares sizes only.

| Option | Outcome |
|---|---|
| An MD5 at every put | About 0.25 ms of CPU for 150 KB, and an edit would have to read its whole value |
| An ETag that only looks like an MD5 | rclone copies, then finds the copy "corrupted", and deletes it |
| **An MD5 when rclone asks** | Chosen. If an ETag is no MD5, rclone sends `HEAD` and looks at `x-amz-meta-md5chksum`. We read the value then, for that user agent only |

**Cost.** rclone sends the same `HEAD` to learn a file's time, so a plain `sync` has the node read those values too.

**What stays open.** A value of over 16 MiB can't be read in the time of an answer. The manual says what to do.

**Tests.** `rclone_is_told_the_md5_of_a_value_that_came_through_http`, and `test_rclone.py`.
