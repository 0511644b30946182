# The client gave up on an endpoint that served

## Who found it

The round's opening check of the HTTP API, the Rust client and the data commands.

## How it showed

`put --timeout 30s` failed at once while its node restarted. And a client whose endpoint had once hung for ten minutes never used
it again, so it failed for good once the other nodes had moved.

## The cause

A client that had never reached a node took any failure to connect for a wrong address. And when it ended its probes of an
endpoint, it left that marked as silent.

## The fix

Only a refused certificate, or a peer that speaks no TLS, ends a first request early. An endpoint that is no longer probed begins
afresh.

## Fixes that failed, and wrong guesses

Probing endpoints for ever would keep a dropped client alive: each probe holds it for 5 s at a time, and two overlap.

## What it cost

A command with a wrong address fails after its `--timeout`, 10 s by default.

## Which test shows it

`a_first_request_waits_for_a_node_that_is_restarting` in `crates/client/tests/attempts.rs`;
`an_endpoint_that_was_long_silent_is_tried_again` in `crates/client/src/routes.rs`.
Each fails with its part of the fix undone.
