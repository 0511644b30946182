# An upload became its object twice, if its completions differed

**Found by** the check of the fixes to requests.

**How it showed.** A node was killed after a completion's write, and the object was replaced. The application resumed with the parts and
their checksums, which undid the later put. With no fault, two completions with different parts both got 200.

**Cause.** A completion wrote under a name made from all that it asked for, and looked only for that name's receipt.

**Fix.** The upload's record keeps the name and ETag of the first completion that is counted. While any is counted, one with the same parts
writes under that name, so the store applies at most one. One with other parts is refused.

**Rejected.** Naming the write by the upload's id alone: a completion that lost a race would leave a receipt that refuses all other lists of
parts, and a repeat with a wrong size or checksum would get 200.

**Cost.** After a completion that was cut short, the upload can't be completed with other parts. They get 409.

**Test.** `an_upload_becomes_its_object_once_however_its_completions_are_spelled` in `crates/s3/tests/wire/uploads.rs`.
