# A backup in parts had a bucket's objects, and not the bucket

## Who found it

The round's opening check of backups had it as a lead, and the second check of the operator's tools showed it.

## How it showed

A bucket was emptied and deleted after the first parts were saved. A restore gave its objects, and S3 said `NoSuchBucket`.

## The cause

Buckets were read only at the end.

## The fix

The plan has the buckets of the start, and the manifest has those and the ones of the end. Access keys are still those of the end,
so that a revocation holds.

## Fixes that failed, and wrong guesses

Reading them only at the start would lose a bucket that is made meanwhile. One that is both made and deleted during the backup is
still missed.

## What it cost

A restore may give an empty bucket that was deleted during the backup.

## Which test shows it

`an_object_in_a_backup_in_parts_keeps_a_bucket_that_is_deleted_meanwhile` in `crates/cli/tests/cluster/backup_faults.rs`.
