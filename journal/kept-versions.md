# Kept versions

There was no undelete, and an application that gave each autosave a key of its own stored 24 times as much. Keeping a version must write no value again, survive all that a current value survives, and cost a plain put nothing.

## Where a version lies

| Option | Why not, or why |
|---|---|
| A table of its own, as tombstones have | It was the plan. But these rows have blobs, so cleanup, the scrub, repair, catch-up, salvage, `verify` and `recover` would each need a second walk |
| A list inside the key's item | Each save would write the whole list again |
| **An item under a hidden key, just after its own** | Chosen, as for a batch's staged values. Of those seven, only catch-up changed by more than a few lines |

The price is that listings must skip them. One seeks past a history after eight rows. A folder of a million deleted keys still has a row for each, so a page ends after 10,000 of those.

The hidden key ends with the inverted stamp of the entry that replaced the value. So the newest comes first, and a catch-up lists only the start of a history. With the version's own stamp, it could not tell what was new.

Keys may have zero bytes, so no key can be sure to follow another at once. A split that would part a key from its history is not made. If a range already ends there, the write is refused.

A get names a version by another kind of hidden key, which no row has. So ranged reads, the memory budget and large values needed no second path.

## Finding a version

| Option | Why not, or why |
|---|---|
| A second row, from the version to its stamp | One more row for each save, to speed up what is rare |
| Walk the history as the entry applies | It was built first. A walk of 9,900 rows takes 10 ms, so one S3 call that deleted 1,000 versions stopped three loops for 10 s |
| **The leader walks, off the loop, and the entry says what it found and up to which stamp** | Chosen. Applying it looks only at newer rows |

## The limit

A history can't be split, so it has 10,000 versions at most. Dropping the oldest would let a key that may only write destroy versions, so the write is refused. A value can always be deleted, as a prefix delete can't stop halfway.

Each item has a bound on the number of older ones. Erasing doesn't lower it, since that would change a second row. The rows are counted only when the bound reaches the limit, and a replica remembers the keys that it has found full.

## Blobs

A version takes over its item's slots. One that the next value doesn't need just moves, and only a base is [shared](shared-blobs.md). So a save reads no owners, unless it begins a new base.

| Trap | Answer |
|---|---|
| A catch-up replaces the key's item before it meets the version that needs the blob, which may be the last intact copy | It puts off replacements and removals until the key's history has passed |
| A new replica fetched a base for each version: 646 KB for a history of 247 KB | It asks the key's other versions first. That took 272 KB, with the listing |
| Borrowed bytes count against the disk, so a base would count for each version | They count once for each client's key |
| A range's size would too | A version leaves out what its successor has. Under `every` it can't, as that one may not be kept |
| Each version has its own copy of an edit's tail | Where all are kept, a tail is folded at 1 KiB |
| A purge rewrote every delta, which would make a history ten times as large | It spares those whose base is itself a kept version |
| Of two completions of an upload that overlap, the earlier is now kept, and the later's leftover runs are its pieces | No run is pruned while two manifests of a bundle differ |

[The manual](../docs/internals/versions.md#what-versions-cost) has the figures. A version of a 40 KB draft stores 1.8 KB. A save writes 6.9 KB in place of 4.1, though no value is written twice. What that is made of has not been measured.
The index has more rows to write, and a store that only grows fills new files with zeros first.

## The check

A third of the seeds write some folders under rules. A ledger has each acknowledged version and erasure, and every listing is compared with it. Two more clients are alone with their keys, and compare each answer with a model.

| Planted bug | First failing seed | Caught by |
|---|---|---|
| `kept-version-frees-its-base` | 0 | An assertion |
| `copy-misses-kept-versions` | 0 | `lost version` |
| `move-keeps-no-version` | 6 | `lost version` |
| `prefix-delete-keeps-no-version` | 2 | `lost version` |
| `erasure-brings-nothing-back` | 0 | `wrong version` |

These were switched on one at a time in a single build. The seeds that have front ends keep no versions.
