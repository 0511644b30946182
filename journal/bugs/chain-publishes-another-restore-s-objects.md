# A chain's new policy published objects of another restore

**Found by** the round's check of the last fixes to copies.

**How it showed.** Private files were restored with `--into` into a bucket that followed a chain. The next increment brought a policy, and anyone could read them. A client's put holds such a policy back.

**Cause.** `has_own_objects` takes every value with a given date for the chain's.

**Open.** See `cases/chain-publishes-another-restore-s-objects.py`.
