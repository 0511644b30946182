# `oncekv put` fails on a slow pipe that never rests

**Found by** the round's first check of clients.

**How it showed.** A pipe gave 17 MiB, and then a little five times a second. The put got 408 and exited 1, while plain HTTP stored the same bytes at the same pace. With the default `limits.idle` it takes a minute at under 17 KB/s. A pipe can't be read again, so the whole upload is lost.

**Cause.** `send_chunks` in `command/src/stream.rs` sends nothing until it has a whole MiB, so the node sees silence.

**Fix.** A chunk is sent unfilled once a second has passed.

**Cost.** None for a fast source, whose chunks are as large as before.

**Test.** `what_a_slow_source_has_given_is_sent_before_a_chunk_is_full`.
