# `put` stored a torn copy of a file that was written through mmap

## Who found it

The check of the fixes to the commands.

## How it showed

A program kept writing one count to both ends of a mapped file. `put` succeeded, and the value had two counts that were far apart.

## The cause

A change was told by the file's size and time. A store through a mapping moves the time only if its page is clean.

## The fix

A file of up to 16 MiB is read twice and compared. A larger one is synced after its time is noted, which makes every page clean.
In memory no page is ever clean. So a large file on tmpfs, ramfs or an overlay, or whose sync fails, is read once for a digest. The upload
must then come to the same digest before its last byte is sent.

## Fixes that failed, and wrong guesses

The first fix left large files on tmpfs open. Syncing each small file would flush the disk each time, and reading a large one twice would halve an upload's speed.

## What it cost

A second read of a small file, from the page cache, and a sync of a large one. A second read of a large file in memory or on an overlay.
A writer that undoes its change between the two reads goes unseen.

## Which test shows it

`an_upload_is_one_state_of_a_mapped_file` in `crates/cli/tests/cluster/local_files.rs`.
