# During an upgrade, a late first attempt undid a later put

**Found by** a later check of the S3 clients, which checked the histories of real SDKs on a cluster of both releases.

**How it showed.** A first attempt of the SDK for Rust or C++ was delayed. Its retry succeeded, and another client put the key. The first attempt then arrived, and applied again.

**Cause.** A first attempt whose name is taken counts as a forked worker's call, unless a retry has left its mark. A node of 0.3.0 leaves none. And
after `finish-upgrade`, a first attempt didn't look under the old name at all.

**Fix.** Every attempt looks under both names. A write under the old name bars a first attempt if it has the same body, and bars any copy.

**Rejected.** A mark that says which writes under the old name were first attempts: every put of those SDKs would take two writes until the upgrade ends.

**Cost.** One more read, beside the one that it made, for a first attempt of such an SDK. Until about ten minutes after `finish-upgrade`, a forked worker's call gets 504 if it repeats the id and the
bytes of a call from before, and the object has changed since. Release 0.3.0 dropped such a call, and answered 200.

**Tests.** `a_late_first_attempt_meets_its_retry_from_before_the_end_of_an_upgrade`. `a_retry_at_a_node_of_the_last_release_meets_what_this_one_has_applied` required
such a forked call to apply. It now requires that of one with other bytes.
