# Deletes of an absent key used up its versions

**Found by** the round's third check of the clients and connectors.

**How it showed.** Under a history rule, after 10,000 deletes of a key that never had a value, its deletes and its first put got 409. `/v1/delete` of it beside another key got 504, with no reason.

**Cause.** Each delete left a marker, as on Amazon, and markers count towards the limit.

**Fix.** From format 6, such a delete leaves no marker if the newest 100 versions are markers, or if the key is full. A restored marker is always stored. The 504 names the first key that failed, and why.

We passed over three others. Leaving none only at the limit still refuses the put. Never stacking markers differs from Amazon at the second delete. Erasing old markers for room would let a `read-write` key destroy versions.

**Cost.** A delete of an absent key reads up to 100 rows. A key that is put now and then between such deletes still fills, and needs a `for`. One that is full already takes no put until some markers go.

**Tests.** `from_format_6_deletes_of_an_absent_key_leave_at_most_100_markers_in_a_row`. `a_key_with_10_000_versions_refuses_puts_but_can_be_deleted_and_takes_one_after_an_erasure` had pinned the refusal, and now demands success with no new version.
