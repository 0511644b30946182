# A retired folder that was put back left its name empty

**Fixed.** No answer was wrong, and nothing was lost.

## What happened

Five nodes ran under load and random faults, among them two empty disks and, last, an old copy. n3 was written off as it started on that copy.
Another node then rebooted, and 62 of 154 ranges waited for n3 for as long as the run lasted.

A second run, with fewer kinds of faults, failed alike, and its record shows the history: n3's folder is copied, n3 gets an empty disk, and that one
[retires](../retirement.md) the first. The copy has the first one's id, so it is barred. But it has taken the successor's place, so nobody is left under the name.
Release 0.4.0 let such a disk catch up, and the fault model promises that.

The simulator and the fault tests had both met this, and both played the operator: they erased the folder and went on.

## The fix

A retired folder that calls from the address on record for its successor, while no namesake answers, is told to take a new id. It first notes on its disk that it
lacks synced writes. All its replicas then have gaps, so it counts for no more than the empty folder that an operator would have started there.
The old id stays barred. A node no longer writes itself off on finding its id in a peer's set, since only a peer's records can tell the two cases apart.

| Option | Why not |
|---|---|
| Let any retired folder begin again while its successor is down | An old machine that a supervisor restarts would take the name at the successor's next restart |
| Erase the folder | A node should not destroy data on one peer's word, and it would copy everything again |
| Move its files aside | The disk may have no room for two copies |
| A new id alone | Two such disks and a node that lags serve a stale value. The second story shows that |

## The first fix forked a range

It kept the folder's line of epochs. In seed 124541, a retired disk lacked a replica that the descriptor said had begun on it. The note of lost writes ends once no replica has a gap,
so that replica then began empty and with none. A second retired disk counted its answer, and elected a node that lagged. Two committed entries were lost.
So the folder now begins a new line of epochs too, as an empty one does.
`two_retired_disks_that_lack_a_replica_which_began_on_them_make_no_majority` replays that. It loses a put only if a disk's [epochs since its loss](proof-of-old-disks-gets-lost.md) are ignored too, since those now give the same gap.

## Tests

`a_retired_disk_that_is_put_back_in_its_successor_s_place_catches_up`, `two_retired_disks_in_their_successors_places_make_no_majority_with_a_node_that_lags`,
and on real sockets `a_retired_folder_at_its_successor_s_address_catches_up`. The fault tests no longer erase a disk that goes back.
