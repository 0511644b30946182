# One slow bad sector took a drive away again and again

**Found by** a test with a read that fails after 7 s, as a hard disk's does, before any release.

**Cause.** The read passed its deadline, so the mount ended and nothing was marked. When the drive returned, the scrub read the same place.

**Fix.** The host remembers reads that fail late. Bytes that have done so in two mounts are refused at once, and so are repaired as any damage is.

**Test.** `only_bytes_that_failed_in_two_mounts_are_refused_and_only_until_they_are_written`. No test in the project has a device that fails late.
