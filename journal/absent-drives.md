# What a cluster makes of an absent drive

**While a drive with live values is away or lost, its node says that it lacks values in every range.** Leaders already had a state for that,
`Repairing`, so no rule of replication changed.

## The problem

A damaged value is marked in the index, and "nothing is marked" stood for "whole" in four places: a heartbeat's reply, a former member's
question before it drops its keys, the end of a salvage, and the status. A drive that is away marks nothing. So a drain could have dropped a
range's second copy of a value while the third was on an unmounted drive.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Mark the drive's values at once | A walk over all keys, and two index writes for each value, after any hang of 5 s | No |
| Count each range's bytes on each drive | Every split, merge and move of a value would have to keep the counts. A sweep spreads each range over all drives anyway | No |
| **Count the drive against all ranges** | The node's peers can't be drained until the drive is back or repaired | Chosen |

The price is highest for a lost drive, whose repair may take a day or two. A value that no node has keeps the node in that state until its key is put or deleted.

## What followed

- **A lagging node looks slow.** Leaders report a `Repairing` follower as lagging. After about 10 s placement took the node for slow, and moved all its
  replicas away: 200 TB for one unmounted drive. A story of a drain found that. Lag now says nothing of such a node's speed.
- **A leader never says that it lags itself,** so `can-stop` allowed its followers to stop. The status now goes by the node's own report too.
- **"I lack it" is not true of a drive that is away.** `recover` removes a key once every survivor has said so. Failing the whole call would have stopped
  every catch-up from that node, so the lender gives what it has, as `ValuesAtHand`, and only `recover` takes that for a failure.
- **A timer is not the operator's word.** `repair.after` has usually passed before anyone runs `recover`. So the preview names the nodes with lost drives, and its code covers them.
- **A base in the leader's cache hid that its drive was away.** Whole saves became deltas on it, and followers looked only for marks. Whatever builds on a blob now asks
  whether that can be read, and a follower marks and fetches such a base first.
- **A leader without its drive filled its flash,** and refused puts that the other two had room for. It now hands over.
- **A round of repair may take hours,** and a follower takes no delta whose base it lacks. With the other follower away, that stopped the range's writes. Such bases now go first.

Repair works on 16 ranges at once only on a node with drives, and picks either peer at random. Without drives it is serial, as before.

## The simulator

Whether a seed has drives is drawn apart from all else, so the other half kept their shapes. Hardly any run stores enough to fill even a tiny flash, so most lower the marks at
which values move. Values reach a drive in about 88% of the runs with drives; most of the others stay in format 6.

| Planted mistake | First failing seed | Caught by |
|---|---|---|
| A drive that is away counts as whole | 22 | `false claim` |
| A read from it marks damage | 22 | `own damage` |
| A failed write moves its pointers | 35 | `own damage` |
| Files are removed while the index has lost rows | 152 | `last copy at risk` |
| A drive that comes back old counts as purged | 21 | `not erased` |
| A file's name is used again | 0 | `number used again` |
| Another folder's drive is not called foreign | 78 | `not healthy` |

Those seeds are from before dead blocks on drives were reused, and `plant` keeps the first four. The fifth has since passed 202 runs. Zeroing now lengthens a file, so an old copy should show anyway.
Going on with a file after a failed write was not caught in 195 runs, since the drive's next mount ends the file too.

`false claim` first failed 3 runs in about 900 with no mistake. Each was a reply from before the fault, which had waited for a sync. It now excuses one reply for each heartbeat that came before the fault.

One run in 32 has a drive that never returns. These mistakes were planted in its repair:

| Planted mistake | First failing seed | Caught by |
|---|---|---|
| A lost drive counts as whole | 22 | `false claim` |
| Its blobs are never listed | 22 | `lost drive not repaired` |
| A replaced drive is forgotten before its repair | 31 | An assertion of the accounts |
| A drive that keeps failing is never given up | 279 | `lost drive not repaired` |
| A blob that such a drive gives is taken off the list | None of 151 runs | Nothing. It is listed again, so that only delays the repair |
