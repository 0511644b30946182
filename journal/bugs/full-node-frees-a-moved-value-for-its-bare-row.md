# A full node freed a moved value once it had the new name's row alone

**Found by** the story below, when copies began to ask ahead and so took another order. With the earlier order it failed too, on 4 seeds of 12, but it runs only on one.

**How it showed.** A follower with a nearly full disk missed renames from one range to another. It copied the new names' range first, had room for two rows and not for their values, and then
dropped the old names. After the other two nodes were lost, `recover` named both keys as removed, though this node had held their values.

**Cause.** `retained::has_value_since` let a row stand for its value while the disk had no blocks for repairs, so that dropping the old name would make room. The index took that room, and the value never came.

**Fix.** Only a row with its value ends the need for the old one.

**Cost.** A full node keeps such a value until it has room to fetch it under the new name.

**Test.** `a_follower_with_no_room_for_missed_moves_between_ranges_keeps_each_value_under_a_name`. It now passes on all 12 seeds.
