# The client and backups named range bounds that nodes refuse

## Who found it

The round's opening checks of the clients and of the guards had it as a lead.

## How it showed

Where a range's bound lay inside a character, the client's lookups got 400, so it kept a stale route and shunned healthy nodes. By
the code, a bound longer than any key would stop a backup in parts.

## The cause

Bounds are bytes of any length, and a query takes only text as long as a key.

## The fix

A lookup uses the key itself in place of such a bound. A backup's plan cuts it.

## Fixes that failed, and wrong guesses

None failed.

## What it cost

Nothing.

## Which test shows it

`a_lookup_names_no_bound_that_a_node_would_refuse` in `crates/client/src/routes.rs`, and `a_part_begins_where_a_scan_can` in
`crates/backup/src/plan.rs`.
