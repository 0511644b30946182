# A version that was destroyed after a switch stayed where it was written

**Found by** a reading of the sweep, when that was new.

**How it showed.** The first site went on serving it, and `--once` succeeded.

**Cause.** The sweep destroyed only mirrored versions. It can't take any other that the source lacks: a mirror skips some saves and copies no earlier history, so those are only copies.

**Fix.** Destroying a version leaves a tombstone among its key's history, with a digest of its id. The sweep reads those. Catch-up, splits and purges treat them as any other.

| Rejected | Why |
|---|---|
| Note which versions both sites have | It doesn't fit a note, and misses what goes before the first sweep |
| Mark each such version in its row | A write for each version, after each switch |
| Read gaps in the source's count of older versions | Each site makes its own markers, and a key that is gone has no count |

**Cost, and what is left.** A row for `changes.keep`. If a purge or that time takes it before a sweep, the version stays.

**Test.** `a_version_that_is_destroyed_after_a_switch_goes_at_the_site_where_it_was_written`.
