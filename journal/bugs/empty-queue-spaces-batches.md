# An idle disk wrote only 190 batches a second

**Found by** the counters of [12 machines](../zone-cut.md). Some nodes wrote 190 batches a second for minutes, though each took 0.3 ms. The same node had written 1,600.

**Cause.** Under [rations](../rations.md), batches are spaced by a part of the virtual queue. Its length was taken as of the last tick. So an empty queue read as the time since
that tick, and batches were spaced by up to 16 ms. It took two tenants, and a disk whose speed was known. One backlog of 0.4 s makes it known, as when a zone is lost.

**Fix.** The length is taken as of the last batch. The mistake had added 8 ms on average to a busy disk's spacing too, so the part rises from a sixth to a half.

**Wrong guess.** The rules for a disk that is short of operations both end at 6 ms, and pauses do make a node believe in such a cap. But traces of every tick showed that they added
under a millisecond on average, even on a node that was paused for 45% of the time. What gave the cause away was that the rate was so steady.

**Test.** `rations_space_batches_only_while_the_disk_has_a_queue`.
