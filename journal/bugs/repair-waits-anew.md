# A repair paused whenever placement moved

**Cause.** A new coordinator counts every node's silence from its own start. So it ordered no more copies for `repair.after`, ten minutes by default.

**Fix.** It takes a suspended member for dead if a stand-in is already fetching the values in its place.

**Test.** `a_new_coordinator_carries_on_a_repair_without_waiting_anew`.
