# Several keys share a large value's pieces

A bundle's record named one key, and a collector deleted the pieces once that key had another value. So a batch that moved the manifest would have lost the value ten seconds later.

| Option | Why not, or why |
|---|---|
| Copy the pieces | 1 GiB takes 10 s on the reference disk, which is all the time that a request has. A rename would need the space twice |
| Count references in the log | The manifest and the record are in different ranges, so every overwrite of a large value would become a batch |
| **The record lists the keys that may have the manifest** | Chosen. A plain put or delete does nothing new |

## Why a collector can't miss a value

A copy is a batch, on the condition of a version of its source that was read before the target was listed. A collector reads the record, and then each key in turn, so a move can
pass from a key that it has yet to read to one that it has read. But if that pass finds nothing, every version that the record lets be copied is gone. A second pass is then final.
A later copy writes the record, and the deletion is conditional on that. `purge` used to delete on no condition, and no longer can.

## Taking a key off the list

A purge must erase a former name, and a template that is copied daily must not fill its record. But the batch that is to give a listed key its manifest may still be on its way.

| Option | Why not, or why |
|---|---|
| Note the source's version, and wait until that is gone | A template's never is |
| The batch checks the record's version | Copies of one value would fail each other |
| A guard and a flush, as for a put | A flush follows a prepared batch in the log, but doesn't wait for its decision |
| **The batch checks a keep-alive of its own** | Chosen. Once that key is absent, the batch has applied or never will |

Pieces name their first key, for the case of a lost record. A purge writes those of a moved value again, without the name. A digest of the name can't be looked up.

## After `recover`

The record's range may lose the new holder while the move survives in another. An audit that lists the key again would race with the collectors. So a record has its range's era,
and whoever deletes it asks the leader for the present one. If that is later, the pieces are left as strays, and go only after a search of all keys. That costs each deleted bundle one
more entry. The audit does mend the reverse case, in which a key comes back that the record has dropped.

Six planted mistakes, one for each rule above, each failed a test in `large/tests/lives/holders.rs`.

## For kept versions

`Store::holds` must then ask for any of a key's rows, and removing a kept version must go through `flag_bundle`.
