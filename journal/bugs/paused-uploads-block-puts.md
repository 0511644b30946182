# Two paused uploads blocked others' puts

## Who found it

The round's opening check of guards and stress.

## How it showed

Two chunked puts that paused after exactly 16 MiB, or 40 that paused before their trailers, made all puts of 4 MiB get 429.

## The cause

The look for more of the body came after it had counted as arrived, and as queued for the disks.

## The fix

That look is part of gathering, so such a client is slow like any other, and goes to the spool.

## Fixes that failed, and wrong guesses

None failed.

## What it cost

A piece of a large value is stored once the next has begun to arrive.

## Which test shows it

`uploads_that_pause_after_their_last_byte_block_no_put` in `crates/cli/tests/cluster/memory.rs`.
