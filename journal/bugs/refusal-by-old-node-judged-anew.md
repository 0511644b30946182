# During an upgrade, a refused conditional write can be judged anew

**Found by** a reading of [the guide to upgrades](../../docs/upgrades.md), which named it with no test. Release 0.3.0 has it too.

**How it shows.** A node of 0.3.0 refuses the first attempt of a put with `If-Match`, and its 412 is lost. The object then comes to match, and the retry applies.
The call takes effect once, and while its condition holds, but its attempts get different answers.

**Cause.** Release 0.3.0 refuses an SDK's first attempt after a mere read, and leaves no receipt.

**Why it is open.** No new node can tell that retry from one whose first attempt never arrived, which must apply.

**Test.** `a_write_that_a_node_of_the_last_release_has_refused_stays_refused`, which is expected to fail. A HEAD stands in for the old node's read.

**Since 0.5.0.** What needed a running node in a format before 4 can't happen, as [no link is made with one](../one-earlier-release.md). Its tests and cases are gone.
