# During an upgrade, the retry of an applied completion got 422

**Found by** the last round of checks.

**How it showed.** In a cluster with nodes of both releases, a retried completion once got 422.

**Cause.** Release 0.3.0 completes under the call's invocation id. A new node keeps only refusals there, so if the object had been replaced since, it took an applied write for another call's.

**Fix.** An applied write under the call's own key is its first answer.

**Cost.** None.

**Test.** `a_retried_completion_gets_200_if_a_node_of_the_last_release_has_applied_it`.

**What is left.** A later check of the S3 clients repeated calls on every pair of nodes of both releases. A conditional put that a new node refused gets 422 at an old one.
Every other difference that it found had a node of 0.3.0 on one side too, and nothing applied twice.

**Since 0.5.0.** What needed a running node in a format before 4 can't happen, as [no link is made with one](../one-earlier-release.md). Its tests and cases are gone.
