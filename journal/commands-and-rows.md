# One description of a command, and one walk over a key's rows

A review added `Command::Batch` as a trial. The compiler objected in one place. By reading, `apply.rs` would have voided it, the feed shipped no values, a forced
recovery and salvage passed it over, and the spares panicked. Receipts had their own listing, copying and dropping, beside those of items, and `verify` compared none.

## Commands

| Option | Why not, or why |
|---|---|
| Forbid the wildcard in each of the 13 files | Each new command then takes 13 edits, most of which say the same |
| A trait with a method for each question | A default method is a wildcard by another name |
| **One `footprint`, with keys, blob, bases, receipt and reshaping** | Chosen. It allocates nothing for one key, and most callers lose their match |

Applying an entry and forcing a range still match on the command, with no wildcard, as each must decide something. `apply_write` became three files: the verdict, the change of
rows, and salvage's guesses.

## Rows

Catch-up and `verify` don't need to look inside a row. So a row travels as the CBOR that the index has. A receipt's bytes in a message are then what they were, and one
pair of calls serves format 4 and every later kind. An enum of rows would have needed a tag, and so a second pair.

Items stay apart. They have blobs, are kept decoded in memory, and are compared in a job.

## The trial, again

| Added | Before | Now it fails to compile in |
|---|---|---|
| `Command::Batch` | 1 place, and 13 files wrong | 4: its footprint, whether it is for the range, applying it, and `recover`. Shipping, reads, catch-up and salvage then follow the footprint |
| A field of the footprint | | 1: catch-up's record of changes |
| A kind of row | None: it would have been a new table that nothing knew | 8: its table, bounds and owner; three for a catch-up of changes only; `purge`; and `recover`. `verify`, salvage, orphans and a full catch-up then take it as it is |

A kind that is missing from `RowKind::ALL` fails the golden test. Dirty bundles, the third kind, were added in just that way.

One match is left that a new command with a receipt must be added to by hand: a new leader's look for unapplied repeats, in `repeats.rs`.

## What was deleted

Seventeen matches on a command, in 13 files. The receipts' own code for listing, adopting, finding and dropping them. It made the product no shorter: the footprint has
about as many lines as the matches had.
