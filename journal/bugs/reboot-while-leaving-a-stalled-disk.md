# A range waited for a stalled disk that it was leaving, after another member's clean reboot

**Found by** seed 32234, at 3ebc3205. No write was lost.

**How it showed.** n2's disk stalled for good. Placement began to move a range from n2 to n1 just as n0 was stopping cleanly. n0 rebooted, and the range then committed nothing.

**Cause.** n0 had parked with n3. A trustee [releases](parked-waits-for-trustee.md) a replica when the third voter is back, and n3 took the incoming n1 for that one. A released replica
asks every voter after a reboot, and in the joint configuration n2 was still one.

**Fix.** A trustee releases only once every other voter of both halves works. That is a part of the moments at which the model lets it release, so no rule changes there.

**Test.** `a_range_that_is_leaving_a_stalled_disk_serves_after_another_members_clean_reboot` fails without the fix.
