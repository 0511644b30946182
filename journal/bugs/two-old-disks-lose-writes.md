# Two old disks lost writes, and nothing reported it

**Found by** a script on real processes: two of three nodes start on copies of their folders, after writes that the third missed.

**Cause.** A witness that was ahead of its disk only put the replicas in doubt, and no peer was asked what it had heard.

**Fix.** Either proof now opens gaps, so the range waits for a real disk or for `recover`. See [proving a disk old](../old-disks.md).

**Tests.** `two_disks_that_are_proved_old_make_no_majority_and_one_real_disk_ends_the_wait`, `a_recovery_ends_the_wait_of_two_disks_that_are_proved_old`, and
against false alarms `old_disks_that_have_caught_up_one_at_a_time_are_not_taken_for_old_after_a_power_cut`. Two stories that put back two disks only to set
a scene now take the proofs away.
