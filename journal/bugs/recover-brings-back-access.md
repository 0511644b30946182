# `recover` brought back a revoked key, and made a bucket public again

**Found by** the round's opening check of operations. The key was a known issue.

**How it showed.** A key is revoked, or a policy deleted, while one node is stopped. The other two disks are lost, and `recover` goes on from the third. The key read and wrote again at once, and strangers could get the bucket's new objects. No tool spoke of policies.

**Cause.** The tables of keys and buckets are values in the system range, and go back with it. Only rules waited for a confirmation.

**Fix.** `recover` leaves the mark `unconfirmed-access`. While that is there, the first write to a table in the new era flags each record as held, and a node makes that write before it takes a copy. `rule confirm` clears the flags. The key that ran `recover` is released at once, since it was checked before the table went back.

| Considered | Why not |
|---|---|
| A flag in each node's memory | Peers lease copies to each other while the system range is down, so the hold must be in the copy, under a later serial |
| No mark: hold any table from an earlier era | An upgrade would hold the keys of a cluster that 0.7.0 recovered long ago. The mark for rules has the same fault, as a cluster without rules was never asked to remove it |
| One flag for the whole table | The operator could give out no new key before checking all old ones |

**Cost.** After a recovery of the system range, applications' keys get 401 until `rule confirm`. A node of 0.7.0 ignores the hold, and drops it if it rewrites the table.

**Tests.** `the_keys_that_a_recovery_has_kept_are_held_until_an_admin_releases_them`, and `a_policy_and_cors_rules_that_a_recovery_has_kept_allow_nothing_until_they_are_released_or_set_again`.
