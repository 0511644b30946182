# A tar archive with a time before 1970 was refused, or dated 9999

## Who found it

The round's opening check of backups, restores and upgrades.

## How it showed

In the POSIX format the archive was called damaged. In GNU's, the file got the year 9999.

## The cause

The parser takes times as unsigned.

## The fix

Such a time counts as 1970. In a POSIX header it is overwritten with zeros before the parser reads it again.

## Fixes that failed, and wrong guesses

The parser's switch to ignore bad numbers would ignore a damaged size too.

## What it cost

Nothing.

## Which test shows it

`a_time_before_1970_is_taken_as_1970` in `crates/cli/tests/cluster/backup_faults.rs`.
