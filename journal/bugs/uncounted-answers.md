# Long answers and refusals were in no budget

## Who found it

The round's opening check of guards and stress.

## How it showed

1,200 slow readers of `ListBuckets` took 1 GB. Six refusals that quoted a key of 15 MiB took 1.2 GB.

## The cause

Only values and listings of keys held a share until they were sent.

## The fix

`Gate::counted` gives one to the list of buckets, the registries and the routes, if they are over 32 KiB, so slow readers go to
the spool. A refusal's message is cut at 8 KiB, and a key's length is checked before the key is quoted.

## Fixes that failed, and wrong guesses

Charging every answer on its way out would hold it, uncounted, while it waits. So an answer that finds no room is dropped, and
made again. The status and the metrics stay uncounted, since they must get through an overload.

## What it cost

A long list of routes can wait, or get 429.

## Which test shows it

`a_long_list_of_buckets_needs_its_share_of_the_memory` in `crates/s3/tests/wire/memory.rs`;
`a_refusal_is_short_whatever_it_quotes` in `crates/cli/tests/cluster/memory.rs`.
