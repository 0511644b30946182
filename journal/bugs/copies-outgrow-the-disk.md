# Copies and moves were accepted that no empty disk could hold

**Found by** the round's opening check of the store.

**How it showed.** On disks of 256 MiB, a folder of 70 MB was copied eight times at once, or renamed four times under a rule that keeps versions. All got 200. A replaced disk then filled up, and never became whole.

**Cause.** A new replica stores a blob for each key that shares it. The check for that reserved nothing, read figures that were up to 0.3 s old, and counted no move, though a source that keeps a version shares as a copy's does.

**Fix.** An entry's [cost](../room-for-rows.md) has those bytes, and the leader charges them as it admits the entry. `status` names a node that is overcommitted already.

**Cost.** A move under such a rule can get 507.

**Tests.** `copies_that_come_at_once_take_no_more_than_an_empty_disk_holds` and `moves_that_keep_versions_take_no_more_than_an_empty_disk_holds`, in the stories' `cleanup/long_rows.rs`.
