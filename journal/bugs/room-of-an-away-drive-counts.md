# A node counted the room of a drive that was away

**Found by** a test on real processes, before drives were released. One of three nodes started without its drive, which was still empty. Once its flash had filled,
110 of 600 puts got 507, though both others had room. With two such nodes no put succeeded, and `status` said that all ranges accept writes.

**Cause.** The room that a node reports counted every drive that was not lost. A leader without its drive hands over if it lacks values or is nearly full, and this one seemed to be neither.
The stories had always put values on the drive first, and had one range, which placement never handed back.

**Fix.** A drive that is away adds nothing to the room for puts. Placement gives no leadership to a node that lacks a drive and refuses puts.
The status counts such a voter as leaders do: only if the others make no majority without it.

**Tests.** `puts_go_on_beside_a_full_node_whose_empty_drive_is_away_and_the_status_says_so` fails without any one of the three changes.
`the_status_says_that_puts_are_refused_once_two_nodes_whose_drives_are_away_are_full` fails without the first.
