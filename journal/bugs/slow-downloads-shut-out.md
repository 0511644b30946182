# Hundreds of slow downloads shut out other clients

## Who found it

It was known from the work on slow downloads. The round's opening check of guards and stress scripted it.

## How it showed

Beside 340 slow readers of 8 MiB each, another client's gets and puts of 10 MiB got 429.

## The cause

There were two. Downloads had 1 GiB of temporary files, and past that kept their memory. And those that were found slow first kept
half of the memory, so the rest of the line was found out at half the pace, seven a second.

## The fix

The files may take a quarter of the free space, if that is more than 2 GiB, and downloads half of it. With 512 GiB free, every
request under way has room. And slow downloads keep only what the waiting reads leave.

The bug is [still open for large reads](slow-downloads-on-a-small-disk.md) where the disk has less free space than eight times what the slow readers have yet to take.

## Fixes that failed, and wrong guesses

More room alone did not pass: 291 of 340 were served, and the bystander was still refused. Breaking off a download that has no
room would break the promise that none is. Refusing new ones can't tell the bystander from the crowd. Reading the value again in
windows needs its version kept, and a whole read of it for each window.

## What it cost

Under a long line of reads, more slow downloads go through files, and those can take more of the disk for a while.

## Which test shows it

`a_slow_download_gives_way_to_a_long_line_but_not_to_a_short_one` in `crates/gate/src/budget/tests.rs`, and the test in
`crates/gate/src/spool.rs`. The case `slow-downloads-shut-out` passes with 27 GB free.
