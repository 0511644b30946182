# One bucket's CORS rule hung a node for all

**Found by** the round's opening check of guards and stress.

**How it showed.** A rule allowed 90,000 headers, and a few unsigned preflights each asked about 30,000. The node answered nothing for
over 22 s.

**Cause.** Each name was compared with each pattern, with two allocations, on a thread that serves everyone.

**Fix.** New rules take at most 64 KiB, as on Amazon. A preflight names at most 100 headers, which also bounds the work for larger rules
that are stored already. A comparison allocates nothing.

**Rejected.** Putting the limit into the check that a restore shares, which would refuse a backup of 0.3.0.

**Cost.** Those two limits.

**Test.** `a_preflight_and_its_rules_name_only_so_many_headers`, in the S3 crate.
