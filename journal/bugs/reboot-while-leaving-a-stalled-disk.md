# A range waits for a stalled disk that it is leaving, after another member's clean reboot

**Open.** Seed 32234 shows it, at 3ebc3205. No write is lost.

**How it shows.** n2's disk stalls for good. Placement begins to move a range from n2 to n1 just as n0 is stopping cleanly. n0 reboots, and the range then commits nothing.

**What is known.** The range is in its joint configuration, whose old half needs n0 or n2. n0 parked before it had applied that entry, with n3 as its trustee and n2 as its deputy. It is still in doubt
11 s later. Why n3's answer doesn't end that has not been traced.

**Test.** `a_range_that_is_leaving_a_stalled_disk_serves_after_another_members_clean_reboot` is expected to fail.
