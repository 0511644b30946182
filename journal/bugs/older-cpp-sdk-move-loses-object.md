# An older C++ SDK's move lost its object

**Found by** the check of the fixes to requests.

**How it showed.** pyarrow 11 moved an object while its node's peers were paused. It reported success, and the object was under neither name.

**Cause.** The fix that begins a copy's answer after 2 s for the C++ SDK trusted every version of it to find an error in a 200. Version
1.8.133 doesn't, and went on to delete the source.

**Fix.** Only versions from 1.10.55 on are trusted, as that is the oldest one seen to read the error. For any other the answer breaks off.

**Rejected.** Breaking it off for all versions: newer ones would lose the error's code.

**Cost.** An older SDK reports a broken connection instead of the cause.

**Test.** `only_a_cpp_sdk_that_reads_errors_gets_a_whole_200_for_a_failed_copy` in `crates/s3/tests/wire/uploads.rs`.
