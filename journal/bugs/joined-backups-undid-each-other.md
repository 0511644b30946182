# Two machines that shared a backup undid each other's part for ever

## Who found it

The check of the fixes to the commands.

## How it showed

With a folder on two sshfs mounts of 2 MB/s, a part of 60 MB was claimed 11 times in 200 s, and neither command ended or warned.

## The cause

Neither machine saw the other touch its claim, probably since that queued behind the archive's writes. Each took the part over, and
deleted the other's half-written archive, as it would a killed backup's.

## The fix

A command deletes half-written archives only with its first claim of a part. So each machine undoes a part at most once.

## Fixes that failed, and wrong guesses

None was tried. To spare an archive that grows would rest on the same stale view of the folder. To delete only for lack of room would
fill the disk first.

## What it cost

A machine that joins may still waste one copy of a part. If a machine takes a part back from one that has died, and the disk has no room
for both copies, the command fails, and has to be run again.

## Which test shows it

`a_backup_that_takes_its_part_back_leaves_the_other_machines_archive` in `crates/cli/tests/cluster/backup_faults.rs`.
