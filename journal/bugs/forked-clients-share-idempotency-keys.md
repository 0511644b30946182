# Forked processes gave their writes the same idempotency keys

## Who found it

The round's second check of the clients.

## How it showed

A process used the Rust client and then forked for each job. Every job got the same lock with `if_absent`, and later appends and
prefix deletes were acknowledged and dropped.

## The cause

Keys came from the thread's generator, which a fork copies.

## The fix

They come from the operating system. Nothing else in the client needs to be unique, and the commands don't fork.

## Fixes that failed, and wrong guesses

None failed.

## What it cost

A system call for each write with a key.

## Which test shows it

`crates/client/tests/forks.rs`.
