# A delta kept a base far larger than its compressed value

**Found by** the round's opening check of storage and cleanup.

**How it showed.** A file that had been wiped to zeros took 400,198 bytes, where a new key takes 160. One that shrank by saves, and then by an
edit, took 3.8 times its size.

**Cause.** The value's compressed size was guessed from its base's ratio, though the bytes that went may be those that didn't compress. And
saves and edits could each halve a value, which multiplies.

**Fix.** A delta counts the base's bytes that it doesn't use. If those could be half of what the base takes, the value is compressed too,
and stored whole if that takes under half. An edit folds its tail once the value has lost half of what its blob takes, or a tenth of a
delta and its base.

**Rejected.** Compressing every value beside its delta, which would spend the time that deltas save. A sample misses repeats that lie far apart.

**Cost.** One more compression for a save that drops much of its base, and more folds for values that edits shrink.

**Tests.** `a_value_that_has_been_wiped_keeps_no_base`, `an_edit_that_removes_all_that_did_not_compress_keeps_no_blob_of_it`.
