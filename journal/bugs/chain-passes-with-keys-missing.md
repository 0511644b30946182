# A chain passed its check, and restored half its keys

## Who found it

The round's opening check of backups, restores and upgrades.

## How it showed

Monday's folder had lost its `backup.json`. The check advised to run Monday's command again, which saved Wednesday's values under
Monday's id, and deleted the real parts. The chain with Tuesday's changes then passed, and gave 50 of 100 keys.

## The cause

A chain was judged by ids alone. A value of another version than the listed one was passed over, and nothing asked whether each
listed key had been found.

## The fix

`crates/backup/src/audit.rs` requires each key that a backup lists to be in its archive, or listed with the same version by the
backup before, unless it no longer counts. It names the first that isn't. And a command refuses a folder that has parts and no
work, since that was finished.

## Fixes that failed, and wrong guesses

A count and a sum of hashes would be shorter, but can't name the key. It would also refuse a sound chain in which a version comes
twice, as it can after `recover`.

## What it cost

A check or a restore reads up to three more listings for each archive.

## Which test shows it

`a_chain_that_lacks_a_listed_value_is_refused` in `crates/cli/tests/cluster/backup_faults.rs`.
`a_new_cluster_at_the_same_address_does_not_finish_the_old_ones_backup` made its unfinished backup by deleting `backup.json`,
which is now refused, so it deletes the parts too.
