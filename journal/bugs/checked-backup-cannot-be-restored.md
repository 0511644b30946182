# A backup that passed its check could not be restored

## Who found it

The round's opening check of backups, restores and upgrades.

## How it showed

One small value of 5,000 parts stopped the restore with 400, and no later key came back. So did a value of release 0.1.0 with an
attribute that is now the store's own.

## The cause

An archive keeps the sizes of parts in an attribute, and only the path for values over 16 MiB took them out again. The check
looked at no attribute.

## The fix

A small value whose list doesn't fit is put with its parts, as a large one is. The reserved attribute is left out, with a warning.
The check refuses attributes that a node would.

## Fixes that failed, and wrong guesses

Always taking the list out would turn the small multipart objects of 0.1.0, which have such an attribute, into pieces that can't
be edited.

## What it cost

Nothing.

## Which test shows it

`a_small_value_of_many_parts_restores` in `crates/cli/tests/cluster/backup_faults.rs`.
