# A node with a fast clock refused all of boto3's writes

**Found by** reading the fix for attempts that are held past their receipt.

**How it showed.** A node whose clock was 5 to 15 minutes fast took every keyed write for one that had been held, and refused it.

**Cause.** A request's date was compared with that node's own clock.

**Fix.** It is compared with the time by which leaders date writes: the node's own, unless most clocks disagree. The node's loop tells the
front ends the difference at each tick.

**Cost.** None. Of two nodes, neither outvotes the other. Past 15 minutes, the S3 library still refuses the signature.

**Test.** `a_node_whose_clock_is_fast_goes_by_the_others` in `crates/s3/tests/wire/outlooks.rs`.
