# A request or a command denied its earlier steps

**Found by** the round's opening check of access keys, input and the clients.

**How it showed.** `PUT /v1/registries` got 400, and the other cluster's access keys then worked. `rm -r ada` said that it had stopped after 0 keys, and `ada` was gone.

**Cause.** Each reported only its last step's failure.

**Fix.** The restore checks that the rules fit before it adds anything. Once a step has applied, any failure is a 504. Forgetting a node and resuming repair had the same flaw. `rm` counts on from its first step.

**Cost.** None.

**Tests.** `a_refused_restore_of_registries_adds_no_access_keys` and `a_removal_that_stops_counts_the_folder_s_own_key`.
