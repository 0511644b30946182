# An idle cluster refused reads for lack of memory

## Who found it

The round's opening check of guards and stress. The check of the clients' record found the growing value.

## How it showed

A bucket with twelve objects of 1,500 attributes could never be listed. Gets of a value that was being appended to got 429.

## The cause

A listing that ran out of room asked for its first entries' mean size times 1,001, which was more than the whole budget. A get
asked for just the size that it had last seen, eight times.

## The fix

A listing asks for at most 16 MiB, and if that is too little it gives a shorter page, with `IsTruncated`. A get whose value has
outgrown its room twice asks for double.

## Fixes that failed, and wrong guesses

None failed.

## What it cost

A page may have fewer keys than `max-keys`, as S3 allows.

## Which test shows it

`objects_with_thousands_of_attributes_can_be_listed` in `crates/cli/tests/cluster/memory.rs`;
`a_value_that_keeps_growing_can_be_read` in `crates/gate/tests/readers.rs`.
