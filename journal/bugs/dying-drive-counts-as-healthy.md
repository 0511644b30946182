# A drive that was slow, or kept hanging, was never given up

**Found by** a tester, and by reading.

**Cause.** Only one operation of 5 s ended a mount, and each return began the wait for `repair.after` anew. Reads waited for the drive meanwhile.

**Fix.** Ten reads in a row of over 0.5 s end the mount too. A drive whose mounts have kept ending for `repair.after` is lost, until it has stayed for as long. It is still read then, since it may
have a value's last copy. A read that takes far too long is raced with a peer's.

**Tests.** `a_mount_ends_if_all_its_reads_are_slow_but_not_if_some_are`, `a_drive_that_keeps_going_away_is_lost_until_it_has_stayed`,
`neither_a_get_nor_a_scan_waits_long_for_a_drive_that_has_yet_to_count_as_hung`.
