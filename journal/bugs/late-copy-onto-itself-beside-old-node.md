# During an upgrade, a late copy onto itself can apply again

**Found by** a later check of the S3 front end, on a cluster of both releases. Release 0.3.0 has it too.

**How it shows.** The first attempt of a copy of an object onto itself is delayed. A node of 0.3.0 serves the retry, and another client puts the key.
The first attempt then arrives, and replaces the new object's metadata. Its bytes stay.

**Cause.** Release 0.3.0 writes such a copy with no idempotency key. So [the look under its names](late-first-attempt-across-upgrade.md) finds nothing.

**Why it is open.** The store is left as by another client's put, so no new node can tell this attempt from that of a call that has never applied. It could only
refuse them all until the upgrade has ended.

**Test.** `a_late_copy_onto_itself_meets_its_retry_at_a_node_of_the_last_release`, which is expected to fail.

**Since 0.5.0.** What needed a running node in a format before 4 can't happen, as [no link is made with one](../one-earlier-release.md). Its tests and cases are gone.
