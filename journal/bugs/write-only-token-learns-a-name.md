# A write-only token learns keys' names from a prefix delete

**Found by** the round's first check of clients.

**How it showed.** A delete that took over a second answered with a cursor. That is plain Base64 of the next key's name, and that key was still there. The token gets 403 for a scan.

**Cause.** `delete_prefix` in `http/src/delete_prefix.rs` gives `cursor::seal` of the key, which adds only a checksum.

**Fix.** For a caller who may not read, the name is padded and encrypted under the cluster's first admin key, as a backup's access keys are. That begins with format 8, since a node of 0.7.0 takes only the plain name.

**Rejected.** A cursor that names the last deleted key: that is a name too. One that names the request's start and its idempotency key: each request would replay all earlier steps, whose receipts expire.

**Tests.** `a_token_that_may_only_write_goes_on_from_a_cursor_and_learns_no_name_from_it`.
