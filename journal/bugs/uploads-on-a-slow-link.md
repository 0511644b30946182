# `cp -r` stored nothing through a slow uplink

## Who found it

The round's opening check of the HTTP API, the Rust client and the data commands.

## How it showed

At 8 Mbit/s, 0 of 30 photos of 2 MB were stored, in every run.

## The cause

Each put had 12 s and its size at 100 KB/s, however many shared the link, and whatever progress it made.

## The fix

The wait begins anew whenever the connection takes bytes. What it has taken, up to 8 MiB, gets time to pass a link of 25 KB/s that
all of the client's slow uploads share, and then the answer gets 12 s. An upload is given up for a new leader only while there is
time for another attempt. `cp -r` learns its routes first.

## Fixes that failed, and wrong guesses

Timing by progress alone fails: a tunnel or the kernel takes 2 MB at once, and the client then sees nothing move for a minute.
Asking the kernel doesn't see past a tunnel either. Only the node knows whether an upload is silent, and it says so with 408.

## What it cost

A connection that dies unseen beside a live node is noticed later: after 92 s for a put of 2 MB, not 32. A dead node is still
noticed in a second.

## Which test shows it

`uploads_that_share_a_slow_link_are_waited_for_and_a_dead_connection_is_not` in `crates/client/tests/attempts.rs`.
