# After `recover`, a completion replaced a good value with one that couldn't be read

**Found by** the last check of the operator's tools.

**How it showed.** Uploads were open while `recover` lost pieces of their parts. It named nothing, and `verify` said OK. Half of the completions then got 200,
and each get of those objects 503.

**Cause.** A part's record and its pieces are in different ranges. A completion trusted the records, and the audit looks only at values. A slow put across a `recover` had the same flaw.

**Fix.** Before any manifest is written, its bundle's pieces are listed, and each run must have all its bytes. A completion that fails so also deletes those
parts' records, so that a client which resumes sends them again.

**Rejected.** Having the audit delete such parts: a completion can come before the walk does, and a put has no record of its runs. Looking only after a recovery: a node's routes may
not show one yet.

**Cost.** Each large put and completion makes a scan for each 1,000 pieces or range, eight ranges at a time.

**Tests.** `a_part_that_has_lost_a_piece_must_be_sent_again` and `a_put_that_has_lost_any_piece_on_its_way_replaces_nothing`.
The tests that freeze a writer after so many calls don't count these scans, and so stop it where they did before.
