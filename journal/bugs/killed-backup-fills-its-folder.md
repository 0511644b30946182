# A killed backup's leftovers kept it from ever finishing

## Who found it

The round's opening check of backups, restores and upgrades.

## How it showed

On a disk with room for the backup, but not for a half-written part beside it, every rerun ended with "No space left".

## The cause

Half-written files were deleted only after the manifest.

## The fix

Whoever takes a part over first deletes its half-written files. A machine that was only paused then fails to finish its copy, sees
the later claim, and goes on.

## Fixes that failed, and wrong guesses

Finished archives can't go at that point: a machine that was only paused may be about to name one.

## What it cost

Nothing.

## Which test shows it

`what_a_killed_backup_left_half_written_goes_before_its_part_is_saved_again` in `crates/cli/tests/cluster/backup_faults.rs`.
