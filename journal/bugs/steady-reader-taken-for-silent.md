# A steady reader was closed as silent

## Who found it

The round's opening check of the HTTP API, the Rust client and the data commands.

## How it showed

A download that was read at 128 kbit/s broke off after 4 MB.

## The cause

A write timed out once it had waited for `limits.idle`. The kernel calls a socket writable only when a third of its buffer is
free, which took that reader longer.

## The fix

`crates/gate/src/stall.rs` tries a waiting write unasked, four times in each `limits.idle`. It succeeds if the client has taken
anything. Only when all those tries fail is the client silent.

## Fixes that failed, and wrong guesses

`TCP_NOTSENT_LOWAT` would have done it too, but wakes the node more often for every fast download, and leaves more of each answer
in the budget. A client's own kernel still hides its reading until a part of its buffer is free.

## What it cost

A silent reader is closed after 1.25 to 1.5 times `limits.idle`. Nothing changes for a write that waits less than a quarter of
that.

## Which test shows it

`a_slow_but_steady_reader_is_not_taken_for_silent` in `crates/gate/tests/readers.rs`.
