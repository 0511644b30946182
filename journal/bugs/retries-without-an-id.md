# Retries of s5cmd and rclone apply twice

**Found by** the second check of the clients.

**How it showed.** After a lost answer and another client's put, the tool's own retry brought its old value back.

**Cause.** s5cmd, mc, s3cmd and others send no invocation id, and rclone gives a put's retry a new one.

**Fix.** None is possible for a plain put or delete. The retry has the same bytes as a second run of the tool, which must apply. The manual
now says which clients are covered. Completions are covered for all.

**Rejected.** Taking an equal body for a repeat: it would drop a put that restores an earlier value.
