# A backup during an upgrade dropped the boundaries of parts

## Who found it

The round's opening check of backups, restores and upgrades.

## How it showed

With a node of 0.2.0 still running, an object of 14 unequal parts was saved without them, and nothing said so.

## The cause

Any node may serve the scan. One of 0.2.0 gives no `parts`, which was taken for none.

## The fix

If an object's ETag counts several parts and nothing lists them, the backup reads the status. Unless format 3 is active, it asks
upgraded nodes for that version's parts. If none tells them while a node of 0.2.0 is up, it fails.

## Fixes that failed, and wrong guesses

Failing for every such object would never end: one that was copied with only its ETag has no boundaries to save.

## What it cost

A request for the status for each such object. With all nodes on 0.2.0, it takes that release's command to save one.

## Which test shows it

`parts_that_an_old_node_may_have_left_out_fail_the_backup` in `crates/cli/tests/cluster/backup_faults.rs`, with a proxy that gives
the status of 0.2.0. Asking an upgraded node is shown only by the case `backup-during-upgrade-drops-parts`, which runs both
releases.
