# The gets that met the start of a stall got 503

**Found by** the round's opening check of the core.

**How it showed.** 61 of 120 gets waited 8 s and got 503: all that reached the node in the 3 s before it noticed. Later ones went to a peer.

**Cause.** Each wait for the disk had to be wrapped in `unless_stalled`, and a get's two were not. Nor were about thirty others.

**Fix.** There is [one wait for a read](../waits.md), and it ends at a stall. A get then asks the other replicas for the value.

**Cost.** Each wait notes when it began. A `verify`, a catch-up or a `recover` whose own disk stalls now begins that step again, or fails, where it used to wait.

**Test.** `no_get_fails_as_a_disk_stalls`, seen to fail.
