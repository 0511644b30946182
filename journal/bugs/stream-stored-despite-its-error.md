# A stream that failed at its end, or was too long, was stored

## Who found it

The round's opening check of the HTTP API, the Rust client and the data commands.

## How it showed

`put_stream` gave `Ok`, and replaced a good value, when its source gave all its bytes and then an error, as a digest check does;
or gave more than `size`.

## The cause

hyper stops asking a body once it has `Content-Length` bytes, and drops the rest.

## The fix

The client reads on to the source's end before it lets the last chunk go, and counts the bytes. An empty stream goes in chunks,
since nobody would ask one of length 0. A source's failure is `Error::Invalid`, at once. The client now also knows whether a
body's end has left, so an attempt that broke before that counts as not applied.

## Fixes that failed, and wrong guesses

None failed.

## What it cost

A source that fails is no longer opened again until the timeout. A body of over 1 MiB goes in slices, with no copy.

## Which test shows it

`a_stream_is_stored_only_if_it_ends_well_at_its_size` in `crates/client/tests/attempts.rs`.
