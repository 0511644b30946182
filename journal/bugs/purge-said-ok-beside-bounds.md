# `purge` said OK while range bounds had deleted keys' names

**Found by** the round's opening check of backups and upgrades. The manual admitted the bounds that `purge` listed.

**How it showed.** Ranges had split among an upload's parts, whose keys have the object's whole name. The object was deleted, and `purge` said OK and listed
no bound. With bounds among clients' keys it listed them, but exited 0. By reading, it also missed a bound that merged just after the nodes had erased.

**Cause.** It looked only at bounds among clients' keys, only at its end, and only to print a note.

**Fix.** Bounds among uploads and parts count too. Once dead pieces are gone, `purge` waits for emptied ranges to merge, and then notes the bounds, before the
nodes erase and again afterwards. If any is left it fails. That reverses [an earlier decision](../purge.md): `--accept-bounds` gives the old result to those who choose it.

**A fix that failed.** It first waited 15 s, as empty ranges may merge after 3. Of 25 empty ranges, the last eight rested for 26 s. It also made one pass only. But a range
that has just had many deletes may split at one of those keys during the purge, so it now makes up to three.

**What stays open.** A bound beside a large or busy range never merges, so its name can't be erased, only reported. Moving it would take a split at a live key, a move of
the empty range to its other neighbour's nodes, and a merge that ignores that neighbour's size and load. That is new work for placement, and was not begun.
The bounds that nodes remember of a `recover` are not listed.

**Cost.** A purge that used to succeed with a note now waits 45 s and fails. A bound within an open upload counts too, if no key has that name yet.

**Tests.** `purge_fails_for_the_range_bounds_that_only_deleted_keys_began_with`, which used to expect success, and
`a_bound_among_uploads_and_parts_has_its_objects_name`. The tests of what else a purge erases give `--accept-bounds`, so that they wait for no merge.
