# A copy waited 15 s for a leader whose disk had stalled

**Found by** a seed, in which three ranges took no writes for 11 s after one disk stalled.

**Cause.** A follower had missed a move and a split. Before its copy, it asked its leader for the keys beyond the split, to find where its values had gone. The leader's disk stalled just then.
A node gives up its other listings once its disk stalls, but this one had been written for `recover`, and waited. So the follower waited out the call, and began no copy from the next leader,
which needed it for a majority.

**Fix.** That listing gives up too.

`a_follower_that_looks_for_moved_values_gives_up_on_a_leader_whose_disk_stalls` takes 15.2 s to write without the fix. The seed passes with the fix alone.
