# A slow copy named no version

**Found by** the round's opening check of versions and S3.

**How it showed.** In a versioned bucket, a copy that took 12 s had no `x-amz-version-id`.

**Cause.** Such an answer sends its headers before the write, and the node that takes a write names its version.

**Fix.** From format 6, a copy into a versioned bucket draws its id first, and gives it to the write as a restore does. The id is in the call's receipt too, for a repeat.
If the headers turn out to have named another id, the body ends with an error, and the client's next attempt gets the right one.

| Rejected | Why |
|---|---|
| Derive the id from the idempotency key | A write with a given id replaces the version that has it. A program that used its key again a day later would destroy the first copy |
| Send `100 Continue` until the copy ends | hyper can't, and proxies don't pass it on |
| Draw an id only once the answer has begun | The write may be under way by then, as in a failover |

**What failed.** The first try named no id even for a quick copy. A write's outcome said "kept" only if its `Keep` was the default one.
The second had a repeat look the id up by the write's own version. The check of the fix showed that this names a wrong one once the version has been destroyed, or deleted and brought back.

**A later fix.** The SDK for C++ gets its headers after 2 s. If the node had not cached the bucket, and couldn't read its record by then, they had no id. Such a copy now fails before it writes, and its retry finds the bucket cached.
`a_copy_whose_answer_has_begun_before_its_node_knew_of_versioning_makes_no_version_that_it_does_not_name` was seen to fail.

**Cost.** Two more reads for each copy into a versioned bucket, and a walk over that key's versions. Not timed.

**Test.** `a_copy_whose_answer_begins_early_names_its_version_and_so_does_its_repeat` and `the_repeat_of_a_copy_names_the_same_version_though_that_has_been_destroyed`, both seen to fail.
