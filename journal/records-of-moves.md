# The records of moves

## The problem

Two bugs had one cause: nothing tied a move's two names together once its batch had ended.

- [`recover` lost a value](bugs/full-node-drops-renamed-values.md) if the survivor had applied the move's delete and lacked the new name. Blobs' names covered only a rename within one range of a value that had not been saved anew.
- [`purge --prefix` left the old name](bugs/prefix-purge-leaves-an-old-name.md) of a value that had been moved into the prefix.

## Options

These were reasoned, not measured.

| Option | Why not, or why |
|---|---|
| The old name's replica takes no such delete while the other is behind | One range without room holds up each range that has given it a value. That turns one fault into an outage |
| The tombstone names the new key | A short index leaves no tombstones, and a put of the old name removes it |
| Each item carries a number through its moves and overwrites | A key may be the target of many moves, and keeps one number. It tells a range nothing of a value that has left it |
| A copy leaves the old key in place until the new name has come | Two ranges that trade values under load each wait for a later snapshot of the other, without end. It is used only while the index is short, when no copy can end anyway |
| A hidden version in the old range, until all members of the new one have the value | It works, also where the survivor has no replica of the old range. But the healthy nodes then store each moved value twice for as long as one is down, and every walk over items has to know of it |
| **A record under the old name, and the node that is behind retains the value** | Chosen. Only that node pays. The records also serve the purge, and let `recover` name what no survivor has |

## How it works

A record has both names, both versions and two stamps. A retained value is an ordinary item under a key beyond every range, so storage moves and salvages it like any other,
and no replica sees it. A node retains a value in three places:

| Where | Why there |
|---|---|
| It applies the delete of a move between ranges, and lacks the new name | The usual case. A healthy node does it when the delete arrives first, and releases the value within two seconds |
| A copy lists the leader's records before it changes a key | It never sees the move's entries |
| It applies a put that came without its value, and the leader says that the key was moved since | That put would free the earlier value before the move arrives |

To release a value, the node follows the records to its present name. It lets go if it has that row, if it is no member there, or if the value has been deleted. Without the last rule,
emptying a trash folder would make no room on a full node. For the same reason a leader erases the records of deleted values when a member's index is short.

## Wrong guesses

- The first design had only the first two places. Seed 778 lost a document that was edited and moved while its node was down for under a second: the log sends no value that is no longer current.
- A copy first handed blobs on, and then retained what was left. Seed 34528 lost a document whose old name had meanwhile been given another's blobs, beyond a split that the node had missed.
- The third place was at first where the entry arrives, and not where it applies. In seed 65398 the value came to that key by an earlier entry of the same message.
- A check of the change found that the old name of an S3 object stayed in the receipts of its upload's parts, that a mirror's target kept all old names, and that an old name in no folder ended the points of its whole range.
- `recover` was to give every retained value its new name. But a value from before a save may be another document, if its name was deleted and put again, and would then turn up under a stranger's key.
  Only the very version that was moved gets the new name.
- It was to replace the item under the new name, as the move had. That item may itself have been moved away, and be the last copy. It now takes only a free name.
- An intent on the new name counted as the value's arrival. But [its decision may be gone](bugs/recover-drops-a-retained-value-of-an-open-move.md), as in seed 8880.
- A value was to be retained by the time its new name's range is forced. But the move may apply only when the old name's range is forced, later, as in seed 7700828. So [the logs are applied first](bugs/recover-forces-a-move-s-target-before-its-source.md).
- A free new name was taken to stay free until its range is forced. But [another retained value, or a put in that range's log, may take it](bugs/recover-leaves-two-values-for-one-name.md).
- Each record was taken to lead on to one other. But [a value may repeat a move](bugs/recover-names-but-loses-a-value-that-returned-to-a-name.md), and [another's move may replace its record](bugs/another-value-s-move-replaces-the-record.md).
- A range that had reached a move's stamp was taken to have the move. But [stamps don't order two ranges](bugs/recover-goes-by-another-range-s-stamp.md).

## What it costs

- One row for each move, of about twice both names, for a quarter longer than `changes.keep`. Moves between the same two names share one. A copy of a range lists all of its records, twice.
- While a member is down, a full cluster refuses moves.
- The purge of a prefix drops all outdated rows of the index, where it spared other keys' tombstones, receipts and extents. It already rewrote each table with an outdated item.

## What it didn't reach

[A later change](strays.md) ended the loss where names are taken, and the early end of records.

| Case | What happens |
|---|---|
| The survivor has no replica of the old range, or both names have been taken by other values | The value is lost with the two disks, and named |
| The third place, if the survivor's index is short, or it crashes before its next checkpoint | The same |
| The survivor has a save without its value, as a later save that it lacks had replaced that, or its copy was cut short (seed 9225466) | The same, with or without a move |
| A short index has dropped a record that all members of the old range had | A survivor that retains the value keeps it. Any other loses it unnamed, like any write that it lacks |

## A purge without the records

`purge --prefix` said OK, and left an old name, wherever a record was missing: a move from before format 7, one that a copy had brought as a delete and a put, and a link of a chain
that a short index or `recover` had dropped. Reading found two more. A range's bound outlasts every record, and so may the old name's kept versions, whose last leaves a tombstone.

| Option | Why not, or why |
|---|---|
| Refuse | A mirror's target could then never purge a prefix |
| Purge all keys | It rewrites every delta whose base is gone. Used only in ranges that release 0.6.0 leads, which can do no less |
| Have cuts carry the records | It mends only the copies |
| Follow the chains into each range that has dropped a record | Exact, but the command would hold all those moves, and walk all records once for each 2,000 |
| **Each range notes its last move that may lack a record, and the purge erases all names up to the latest of those** | Chosen. One stamp covers all four causes. It ends other folders' points once, and only those that are older than that |

A record whose move began before that stamp goes too, with its name, since the value's next move may be the missing one. Bounds have no stamps, so all that no live key begins with go.
None of this happens if no value has ever come to the prefix's ranges from another key. And a record now stays for as long as its old name has rows from that move.
