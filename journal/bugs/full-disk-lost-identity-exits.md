# A node that lacked one copy of its identity exited on a full file system

**Found by** the round's opening check of storage and cleanup.

**How it showed.** "cannot write to DIR: No space left on device", at each start, with the ballast unspent.

**Cause.** A start writes the identity again, and forgave a full disk only if both copies were whole.

**Fix.** It forgives that unless two whole copies differ, in which case writing needs no space. The running node mends the lost copy, and may
give up its ballast for that. Storing a new format had the same mistake, and now waits, which `a_full_disk_delays_a_format_and_any_other_failure_ends_the_node` shows.

**Rejected.** Giving up the ballast at the start: it may be gone already.

**Cost.** Without a ballast, the node runs on one copy until there is room.

**Test.** `a_full_file_system_stops_a_start_only_if_the_identity_is_in_doubt`. A real full file system needs root.
