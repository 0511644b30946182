# A broken download said that all had come

## Who found it

The round's opening check of the HTTP API, the Rust client and the data commands.

## How it showed

After its error, `Download::next_bytes` gave `None`, with 5 of 20 MB delivered.

## The cause

hyper's body ends normally after its error, and the client kept no note of that.

## The fix

A body that has failed stays failed, for scans too.

## Fixes that failed, and wrong guesses

None failed.

## What it cost

Nothing.

## Which test shows it

`a_broken_download_never_ends_well` in `crates/client/tests/attempts.rs`.
