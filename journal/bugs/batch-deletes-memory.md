# Batch deletes took gigabytes

## Who found it

The round's opening check of guards and stress.

## How it showed

200 clients, each deleting 1,000 keys a request, took a node to 2 GB.

## The cause

Only a batch's body was charged. Each of its writes takes about 10 KB while it is under way.

## The fix

Both APIs charge that for each key, before any delete begins. A batch that doesn't get its memory gets 429 or `SlowDown`, with
nothing deleted.

## Fixes that failed, and wrong guesses

Running 128 at a time would take eight commits for one batch, and could run out of time halfway. A second reservation in S3, after
that for the XML, would let waiting batches hold all the memory that they wait for.

## What it cost

A node runs about eleven full batches at a time.

## Which test shows it

`a_batch_is_charged_for_each_of_its_deletes`, in both `crates/cli/tests/cluster/memory.rs` and `crates/s3/tests/wire/memory.rs`.
