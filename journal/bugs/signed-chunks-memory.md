# Slow puts of one large signed chunk kept 16 MiB each

## Who found it

The round's opening check of guards and stress.

## How it showed

60 of them took 919 MiB, of which 112 were counted.

## The cause

The library gathers a signed chunk by itself. A slow upload gave up its charge, and the library kept the bytes.

## The fix

Signed chunks of over 128 KiB share a room of 32 MiB. A put that finds none within a second gets `SlowDown`.

## Fixes that failed, and wrong guesses

A limit of 1 MiB in every body would refuse what the manual allows. A share of the common budget could never be taken back from a
slow client, so a few would shut out all others. This way they delay only their own kind.

## What it cost

32 MiB beside the budget. SDKs sign 64 to 128 KiB at a time, and are not affected.

## Which test shows it

`only_a_few_large_signed_chunks_are_under_way_at_once` in `crates/s3/tests/wire/memory.rs`.
