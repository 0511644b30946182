# A copy dropped the last blobs of moved values

One member was dead, and a stand-in voted for it. A second crashed. Old files were moved within the range, and the leader then lost its disk. The two that returned copied the stand-in's keys, and so dropped
the blobs with their old keys. All 20 files were lost, with one disk.

A follower acknowledged a move only with its blobs, which was meant to prevent that. Stand-ins had been excepted from that rule for deltas, whose bases a copy keeps. But the rule was never enough: the follower
that has acknowledged may crash before it applies the move, and the third takes a committed one with no blob.

| Fix | Why not, or why |
|---|---|
| Have a stand-in refuse too | It leaves the other way open |
| Keep what a copy drops until it ends | A copy on a full disk needs that room |
| Match blobs by their checksums | Two bodies can have the same |
| **A blob keeps its name, and a copy begins by handing blobs to their new keys** | Chosen. A member that has missed a move then fetches nothing for it either |

That takes a listing of the items with later stamps, and a look at the keys here, but only if a batch has moved something that it may have missed. It covers the keys that a split has taken away since.

The story `values_that_are_moved_while_a_member_is_away_outlast_the_leader_s_disk` fails without it.
