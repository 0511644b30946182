# A scan with an empty end gave every key

## Who found it

The round's opening check, in its part that followed up the other parts' leads.

## How it showed

A job listed the keys before a cut-off that was empty, and `delete_listed` deleted the whole prefix.

## The cause

`Scan::end` passed the empty text on, and a node takes that for no bound.

## The fix

The client refuses it, as it does for a deletion.

## Fixes that failed, and wrong guesses

The node's rule stays: clients of earlier releases rely on it for their routes and backups.

## What it cost

A program that used the empty text for no bound must leave `end` out.

## Which test shows it

`a_scan_with_an_empty_end_is_refused` in `crates/client/tests/attempts.rs`.
