# `recover` broke large values that it didn't name, and `verify` said OK

**Found by** the round's opening check of the operator's tools.

**How it showed.** A value's key was in a range that kept its majority, and its pieces in one that was recovered from a copy that lacked them.
Scans listed it, and each get got 503.

**Cause.** Both commands work range by range, and nothing compared a manifest with its pieces.

**Fix.** `large/audit.rs` walks a span's keys, and looks up every piece of each large value. It works in steps of a second that the caller resumes,
also within a value, since one of 1 TiB has a million pieces. `verify` audits what it checks, and `recover` audits all keys afterwards.

**Rejected.** A walk over the bundles, which would be shorter: a value that has lost its record and all its pieces leaves nothing there.

**Cost.** Both commands list the keys once, and make a lookup for each MiB of large values, through the node that they ask. A node of an earlier
release can't do that. `recover` says so, and `verify` [reads the values](verify-passes-unchecked-before-an-upgrade.md).

**Tests.** `an_audit_finds_a_value_that_lacks_any_piece_however_many_steps_it_takes`, `verify_fails_for_a_large_value_that_has_lost_pieces`.
The test of `recover` in `cli/tests/cluster/dev.rs` requires its walk to end.
