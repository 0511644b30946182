# `cp` stored a file that never existed

## Who found it

The round's opening check of the HTTP API, the Rust client and the data commands.

## How it showed

A large file was replaced by a longer one during `cp -r`. The command exited 0, and the key had the new file's first bytes, up to
the old length.

## The cause

The command kept a path and a size, and opened the path again for each attempt.

## The fix

It keeps the open file, and reads it by offset. A file of any size whose length or time changes while it is read fails the put,
and `cp -r` skips and names it.

## Fixes that failed, and wrong guesses

The time of the last change of status can't be used, since replacing the file changes that too, and the open one is still whole. A
write within one tick of the file system's clock after the last can go unseen.

## What it cost

A file that is being appended to can't be told from one that is being rewritten, so it is refused too.

## Which test shows it

`an_upload_is_one_state_of_its_file` in `crates/cli/tests/cluster/transfers.rs`.
It fails if a change of the file's time is ignored.
