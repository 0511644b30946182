# Failed checkpoints overflowed the stack

**Found by** the round's opening check of storage and cleanup.

**How it showed.** Another program kept a node's file system full. After 13 minutes and 1,288 failed checkpoints, a scan ended the process
with a stack overflow.

**Cause.** Each try froze one more layer of changes, even an empty one, and a walk over keys nests one iterator for each layer.

**Fix.** The layer of a failed commit takes in the later changes, and so does its list of extents. There are never more than two layers.
Snapshots are not affected, since a layer only grows and each sees its own part.

**Rejected.** Leaving out only the empty layers: deletes go on meanwhile, and would make others.

**Cost.** None while checkpoints succeed.

**Test.** `any_number_of_failed_commits_leaves_the_keys_readable_and_snapshots_as_they_were`.
