# A backup that began again kept its first attempt's buckets and access keys

## Who found it

The round's opening check of backups, restores and upgrades.

## How it showed

A key was revoked and a bucket made, and a purge then ended the scan. The backup printed later times, and its restore revived the
key and lacked the bucket.

## The cause

They were read once, outside the loop of attempts.

## The fix

Each attempt reads them, and the first printed time is from before that.

## Fixes that failed, and wrong guesses

None failed.

## What it cost

Nothing.

## Which test shows it

`a_backup_that_begins_again_reads_the_buckets_again` in `crates/cli/tests/cluster/backup_faults.rs`.
