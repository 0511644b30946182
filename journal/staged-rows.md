# Staged rows

A copy must show a state that its source really had, and so can't show a row when it arrives. It has to keep each row somewhere first, durably,
and later put it in place without writing its value again. This entry is about the node's side of that.

## Where a staged row lies

| Option | Verdict |
|---|---|
| A table of its own, as intents have | Such rows have no blobs. Repair, cleanup, catch-up, `verify` and salvage would each need a second way |
| A batch's staged keys | Each needs an intent, and `recover` drops one that has none. They can't share a key's blobs without counting as another key's |
| **A hidden key in the key's history** | Chosen. It is an item like any other, a split keeps it with its key, and the versions of one key already share blobs |

A history's keys had 70 bits, of which an order takes 65. The other five now tell a kept version from the tombstone, the staged current value and a staged
version. Readers take a narrower span, and all that walks items needed next to no change. What did: a catch-up adopts the current value before
the staged one, or it drops the blob that has just become current.

We first meant to name each row in the `Install` entry. A key with 10,000 versions and a long name would make that 20 MB. So the entry names clients' keys,
and its leader adds what it will cost the index, since a follower may get it before it has applied the rows. The price: a follower that
catches up compares those keys' whole histories.

A whole key in one entry made 179,000 lookups for 10,000 versions, where a turn of the loop may make 120,000. So an entry takes 2,048 rows of a key, and a reader may see
such a history with a gap for a moment. A restore among other keys still takes it in one, as only the first entry could tell that the key was absent.

## Room

This was the main risk. Stored bytes of 200 saves of a 40 KB draft, in the simulator:

| The source's saves | At the source | Copied as stored | Copied whole, the oldest first | The newest first |
|---|---|---|---|---|
| Puts | 334,507 | 334,507 | 197,209 | 194,406 |
| Edits of 40 bytes | 163,633 | 161,897 | 164,367 | 118,532 |

Puts were easy: the copy keeps the source's deltas, and finds their base by a digest of its name. Edits were not, and we had overlooked them.
The source keeps some 15 edits as tails on one delta. It may not send a tail, which has text that was removed since, so it sends a fresh delta, and each of those
repeats all that the last fold stored. Stored so, the edits took 492,962 bytes, three times their room at the source.

So the copy makes tails itself. It rebuilds the nearest row's value without its tail, and compares, with the code that the client has for edits.

- Each tail is one patch on that value, and never goes on from another. A purge knows a tail by its blob and its length, and two branches of one length would look alike.
- A tail hides its value's checksum, which S3 gives out. The copy has seen the value, so it notes the checksum in the tail.
- Whole values get tails too. That is why a restored history of puts is smaller than its source's.

Rows of one key that build on each other must be staged in turn, which costs a commit each. So the source marks a delta that it has made only for the journey.
Those go together, after the fold that they are made from. Without that mark, either all deltas would wait, or all that overflow a tail at once would become folds.

## Order

Raising the range's stamp above the source's would have needed no new field. But stamps follow the cluster's time, and tombstones expire by them. So a range has
a greatest order beside its last stamp, which counts on by one for each entry until the stamp has overtaken it.

Three pieces of code take a history's stamps to fall with age: the search by id, the catch-up of new versions, and `recover`. A row that is installed in the middle
breaks that. Rather than teach all three, the install renews the stamps of the rows above it. That is rare, and costs at most one history.

A scan shows a committed batch's versions before they have stamps, and gave them the greatest. A copy would have kept them there. The intent now has their order.

An owner may stage any order up to 2^62 beyond the present. That limit [must rise with the time](bugs/greatest-order-stops-other-prefixes-copies.md).

## The tombstone

One for each history, in place of one for each destroyed version. Expiry now leaves it too. If erasing it raised the range's horizon, a purge or a short index would
end clients' points that have missed no delete. So it has a horizon of its own. That begins at the range's first entry in format 7, since an erasure before it has left nothing.

## Finding what is staged

A part installs every second, and may have millions of keys. A count of staged rows would have to be shared out at a split. A table of them would cost each
change one more row. Instead the leader remembers, for each stretch that it has passed, a stamp up to which nothing is staged there, and reads only the blocks of the index
with a later one. A new leader walks once.

## Wrong guesses

- **"A key with a zero byte is too rare to matter."** A range may end between `k\0a` and `k\0b`, and then `k` has no room for a history. At a source that only hurts under a rule.
  At a copy every key needs one, and a single key holds up every seal. Its value is now staged in the history of `k` padded with zero bytes, which no bound can precede.
  For a kept version the ranges merge, as the source has them in one.
- **"Staged rows belong to a copy, which cleans up."** A restore among other keys has no plan, and if it is killed, its values stay where no delete reaches them.
  A purge now drops those. A restore that still runs would then install half a history, so the range notes the drop, and the restore fails. Without a purge or another restore, they keep their room.
- **A new number among a range's stamps.** It took a free place in the middle, where release 0.6.0 writes a null, and as a plain number it could not read that. The golden bytes and the sample folder both showed it.

## Checks

In most random runs, a client copies some of the load's histories under all their faults. Its first 300 seeds found that the preview of `recover` could not count a staged row in the log.
