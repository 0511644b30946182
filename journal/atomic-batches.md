# Atomic batches

A rename by copy and delete destroyed 76 of 200 saves that raced with it. A batch must take effect in any ranges at one point, block no key for longer than a failover, and cost a plain put nothing.

## Where a value waits

An entry has one blob, so a batch's values are written before the entry that makes them visible.

| Option | Why not, or why |
|---|---|
| Many blobs in one entry | The log's header, shipping, spares and salvage all count on one. A prepared value would still need a place |
| Leave the entries unapplied until the last commits | A candidate must have applied its commits |
| Spares | A replica that copies the range meanwhile would not know that it lacks them |
| A kind of row that has blobs | Cleanup, the scrub, repair, catch-up, salvage and `verify` would each need a second walk |
| **An item under a hidden key** | Chosen. All of those take it as it is. Only scans, prefix deletes and the choice of a split pass over it |

A staged key is its key, a zero byte, a byte that no text has, and a slot. It had the version at first, and each batch then left a deleted row of its own for scans to pass over. So a leader takes the first slot that is free.
No key lies between `k` and `k\0`, so a range may end just there. The value is then staged after the range's first key. A split that would leave
no room at all is not made. A range from format 4 may have none, and then refuses a batch's put until it is merged. From format 6 on, placement [does that at once](bugs/range-ends-just-after-a-key.md).

## Who decides

| Option | Why not, or why |
|---|---|
| A record in the home, written first. Anyone may propose an abort | One more round of syncs. Someone must also guess when a slow batch is a dead one |
| A record of the abort | It can be erased only once no commit can come, which takes a clock |
| **The home's leader runs the batch, and only it may propose the commit** | Chosen |

The commit is tied to that leader's term and the range's generation. So any later leader knows after a barrier that a batch with no decision never will have one, and the same leader knows from its memory. A dead
leader's intents go a few ticks after the failover. The home is never prepared, so a batch across ranges commits after two rounds of syncs.

The generation is there because a split can give the home to another leader, who rules the batch aborted, and a merge can bring it back within the term.

A prepare is sent once. A second copy could lock a key after its batch was resolved, find the decision, and apply again. So a lost answer ends the try.

A batch travels as a write, and its entries are writes with one more field. So forwarding, fair shares, verdicts, permits, receipts and the checks of space needed no second version. The price is that
`recover`, which judges a write by its one key, has to know the field.

## Readers

At first a get just waited for the intent. That is a few milliseconds as a rule, but seconds for a large batch, or while another of its ranges fails over. So it asks the home, and waits only for a batch that has committed.

A scan can't wait: under a stream of batches, a wide one would never find a moment with none. Adding the homes to the cut takes snapshots of ranges that the scan doesn't read, and those have intents too. But the cut's snapshots
are current from the last one taken to the first confirmation, so it is enough to *ask* the homes in between. One round of questions is not: it could miss a batch, and then find a later one that builds on it. It asks until a round finds nothing new.

A value is dated when it is prepared, so that such a scan shows the date that it keeps. Its stamp is given again when it is resolved, or a reader of changes could have passed it.

## Batches that meet

The first try sends all prepares at once, and waits for no lock. After a conflict, it locks its keys in order and waits, and only then reads its sources. So a rename can't be starved by saves of its source.

## Moving an item

A move within a range gives the item's places to the other key. At first its blob took the new version as its name, so that an item needed no new field. That [lost values](bugs/copy-drops-moved-value.md).

| Trap | Answer |
|---|---|
| Pins hold dead blocks by their key | An extent dies once under each key, and only its last death frees it. The count is in memory, as pins are |
| An extent that came and went between two checkpoints needed no tombstone | One that was listed under another key does |
| A follower that copies the range drops the blob under its old key | The copy first hands such blobs to their new keys. A follower also acknowledges a move only if it has the blobs, as for a delta |
| A lagging follower is sent a staged value after that has moved | Shipping and repair look under both keys |
| A delta could move to a key that a purge has passed, with its base | A purge has the range write such values anew when they move, for a week. An exact end would need each purge to be named, and to end |
| A prefix may be excepted from compression | A move into one or out of it is written anew |

## Limits

An entry must fit an eighth of the shortest journal, and 1,000 moves can have 3 MB of keys. Clauses beyond 128 KiB form another section, which is prepared as if it were in another range.

A copy or a move reads the value and compresses it again, unless it can [share its blob](shared-blobs.md). The leader holds those values, so they count towards the 64 MiB.

## What is left open

These were found by reading, and none has a test.

- `recover` can't name a batch that had ended before one of its ranges was lost.

What batches cost a plain put has not been measured. It makes a few more comparisons, and an item takes 24 more bytes of memory.

## The check

`history` records a batch as a write of each key. What is seen of any one key bounds the batch's instant, and every key is then checked again within those bounds. That alone let a scan through which showed neither name while the batch had no answer,
so each scan is also compared with each batch. The first runs failed in 10 of 74 seeds, all through the check: a repeat gets its first answer, so a failed check needs its idempotency key too.

| Planted bug | First failing seed | Caught by |
|---|---|---|
| `get-ignores-intent` | 6 | `NotLinearizable` |
| `scan-ignores-decision` | 6 | `BatchTorn` |
| `overlook-a-lone-intent` | 1 | `open batch` |
| `batch-ignores-lock` | 4 | `LostWrite` |
| `batch-ignores-changed-source` | 37 | `NotLinearizable` |
| `rule-out-running-batch` | 96 | `NotLinearizable` |
| `prefix-delete-ignores-lock` | 156 | `NotLinearizable` |
| `erase-decision-early` | 52 | `NotLinearizable` |
| `split-forgets-intents` | 4 | `LostWrite` |
| `move-frees-blocks` | 1 | An assertion |

These were switched on one at a time in a single build. Three more passed 600 seeds: a second copy of a prepare, a write that applies under a lock, and a ruling with no barrier. Each has a story.
A ruling begins with a read, which already waits for an inherited commit. So the barrier matters only for a commit that its own leader has stopped waiting for.
