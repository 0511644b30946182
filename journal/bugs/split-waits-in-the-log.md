# Reads led to a split that could not commit, and a restart then stopped them

**Found by** a later check of the fixes to the core. It is a sibling of [the prefix delete that waited in the log](prefix-delete-waits-in-the-log.md).

**How it showed.** One node was dead, and another had no room to catch up. Gets made a range busy, and its leader proposed a split. Once that leader had restarted,
up to 69 of 140 keys got 503 until the dead node was back.

**Cause.** A split asked only for a majority of working disks. A leader that inherits one can't tell whether it has committed, so it serves none of the range's keys.

**Fix.** A split needs a majority that takes entries, as a delete does.

**Later.** At first changes of members and merges were left out, for fear that a repair might need them. None can: such an entry doesn't commit before a majority
takes entries, and the leader tries again at each tick. So `take_step` now checks for all of them.

**Cost.** None.

**Tests.** `no_split_is_proposed_beside_a_dead_node_and_one_with_no_room` in the stories' `index_room.rs`. `no_change_of_members_is_proposed_beside_a_dead_node_and_one_with_no_room` was seen to fail.
