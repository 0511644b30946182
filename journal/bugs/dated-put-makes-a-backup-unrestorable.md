# A put with a date ahead makes a backup unrestorable

**Found by** the round's second check of clients, beside [the same harm from tags](tags-make-a-backup-unrestorable.md).

**How it showed.** A `read-write` key for one folder made an exact put with 8,192 bytes of attributes and a date that lay ahead. The stored value had more. `restore` then refused the whole cluster's backup, also with `--partial`.

**Cause.** `GivenDate::at_most` in `types/src/rules.rs` writes `oncekv-put-unix-ms` anew, with 15 digits, after the front end has checked the size. An exact put may have sent a shorter one.

**Fix.** What a restore takes doesn't count the text that a leader writes anew. S3 also checks every put just as it is sent to the store, which covers a copy of a large object onto itself.

**Tests.** `the_most_that_an_exact_put_may_have_is_restored_though_its_leader_lengthens_its_time`.
