# `cp -r` of tiny values to a slow disk was broken off

## Who found it

The check of the fixes to the commands.

## How it showed

Copying 60,000 values of 20 bytes over an earlier copy, at 7 files a second, ended with "the scan broke off". Ctrl-C took 11 s to act.

## The cause

One read from the connection held minutes of work, so the node saw a client that took nothing. The loop never waited meanwhile, so it
saw no signal either.

## The fix

The scan reads ahead, as a backup's does, and the loop yields after each key. Reading ahead needs that too, as the command has one thread.

## Fixes that failed, and wrong guesses

None.

## What it cost

Up to 32 MiB of memory, and a turn of the event loop for each key.

## Which test shows it

`a_slow_cp_keeps_its_scan_moving_and_can_be_interrupted` in `crates/cli/tests/cluster/local_files.rs`.
