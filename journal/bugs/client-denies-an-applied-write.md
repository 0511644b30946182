# The client denied writes that had applied, and repeated one

## Who found it

The round's opening check of the HTTP API, the Rust client and the data commands. The part that followed up leads added `key
revoke`.

## How it showed

A gateway's 503 with JSON of its own was taken for the store's, so a put with no idempotency key applied twice. After a lost
answer, a 408 or a balancer's 404 came back as `Refused`, and `key revoke` said that there was no such key. An awaited `Deletion`
said `Unavailable` with thousands of keys gone.

## The cause

The client listed the answers that it would not trust after a doubt, and took any JSON with two common fields for ours. A deletion
passed one step's error on as that of the whole.

## The fix

It lists the answers that it does trust, in `crates/client/src/setback.rs`. A 503, 507 or 412 counts only with the store's own
code. After a doubt, only a verdict that a range keeps under the idempotency key is a refusal, and all else is `OutcomeUnknown`.
The store's 408 is tried again. A deletion that has deleted anything fails only with `OutcomeUnknown`.

Attempts after a doubt end 240 s after the doubtful one began, also in the middle of an upload, after a suspended machine wakes,
and across calls of `Deletion::step`. So the promise that no retry of a deletion covers the same keys holds beyond five minutes.

## Fixes that failed, and wrong guesses

Taking a revocation's 404 after a doubt for success would hide a mistyped id.

## What it cost

Some true refusals after a lost answer are now unknown outcomes. A retry whose upload needs over four minutes fails as unknown.

## Which test shows it

In `crates/client/tests/attempts.rs`: `a_gateways_failure_promises_nothing`,
`after_a_doubt_only_a_verdict_from_the_log_is_a_refusal`, `a_deletion_does_not_deny_its_earlier_steps` and
`a_step_in_doubt_is_not_repeated_once_the_store_may_have_forgotten_it`. The scripted node in `retries.rs` now gives the store's
codes with 503 and 507.
