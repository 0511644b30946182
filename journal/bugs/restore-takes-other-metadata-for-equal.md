# `restore` took a value with more attributes for the saved one

## Who found it

The round's opening check of backups, restores and upgrades.

## How it showed

Keys had gained a type or an encoding since the backup. `restore` said that it had restored them, and left them so. The reverse
happened too: a type with a line break made an equal value fail.

## The cause

It asked only whether the saved attributes were among those in a get's headers.

## The fix

It compares both ways, with the attributes that a scan of the key gives, and then the bytes of that same version.

## Fixes that failed, and wrong guesses

None failed.

## What it cost

One more request for each key that has a value already. Another program's archive has no attributes, so a key with a type now
differs from its file.

## Which test shows it

`a_value_that_has_gained_attributes_is_not_the_saved_one` in `crates/cli/tests/cluster/backup_faults.rs`.
