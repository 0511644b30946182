# The 429 for too many connections named no reason, and was not counted

## Who found it

The round's opening check of guards and stress.

## How it showed

It had no `Oncekv-Overload`, and `oncekv_overload_refusals_total` stayed at 0.

## The cause

The gate writes that answer by itself, and no front end sees it.

## The fix

It names the reason `connections`, and the gate keeps a count for the metrics.

## Fixes that failed, and wrong guesses

None failed.

## What it cost

Nothing.

## Which test shows it

`a_refusal_for_too_many_connections_is_named_and_counted` in `crates/cli/tests/cluster/memory.rs`.
