# A backup in parts took a deleted backup's parts for its own

## Who found it

The round's opening check of backups, restores and upgrades.

## How it showed

A destination was deleted and used again while the earlier command still ran. Both exited 0, the check passed, and a restore gave
408 of 600 keys, or values from before the backup began.

## The cause

Nothing tied a saved part or the manifest to its plan.

## The fix

Every name under `work/` and `parts/` has the plan's id, and a command counts and deletes only those. It stops before its next
part once its own marker has gone, and fails on a plan or a manifest with another id. Before it writes the manifest, it looks for
every file that this names. A reader requires each part's header to be the manifest's, which also exposes such backups by earlier
releases.

## Fixes that failed, and wrong guesses

The id in `work/` alone would have let the earlier command, as it tidied up, delete the new one's parts. No look at the plan can
be atomic with a write, so the earlier command may still write a `backup.json`; the new one then fails.

## What it cost

A backup that an earlier release began saves all its parts again, and machines of different releases don't share work. The part
that a deleted backup's command was writing stays as a spare file.

## Which test shows it

`a_deleted_backups_command_adds_nothing_to_the_next` and `a_part_of_another_backup_fails_the_check` in
`crates/cli/tests/cluster/backup_faults.rs`.
