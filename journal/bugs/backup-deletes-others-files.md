# A backup deleted others' files in its folder

## Who found it

The round's opening check of what the code assumes of file systems, networks and libraries.

## How it showed

A folder with `work/ticket#7` was taken for empty, and the file was deleted. The top of an empty ext4 disk was refused for its
`lost+found`.

## The cause

The storage library's listing hides names that end in `#` and digits, and fails on a folder that it can't read. Tidying then
deleted by pattern.

## The fix

A folder is judged by its own entries, only `work/` and `parts/` are ever listed, and only names with the plan's id are deleted.

## Fixes that failed, and wrong guesses

None failed.

## What it cost

Nothing.

## Which test shows it

`a_backup_deletes_only_its_own_files` in `crates/cli/tests/cluster/backup_faults.rs`.
