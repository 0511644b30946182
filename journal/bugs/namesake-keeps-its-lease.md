# A second process under one name kept its lease past a change (open)

**Found by** seed 19298, on the day that front ends first ran in seeds. It was in format 4.

**How it shows.** A second machine takes n0's name while n0 runs, and reads the list of buckets. `DeleteBucket` on the first gets 204. The second stores a put in that bucket 56 ms later, with 200.

**Cause.** A change skips the wait for leases once every *name* has reported the new copy (`has_informed_all`), and only one of the two processes is asked. Revocations settle in the same way, so by reading they have the hole too.
Format 5 ends a namesake only where a judge can reach both.

**Not done.** Always waiting out the lease closes it, and makes each such change take over 3 s. Or a lease could name its process in the system range, so that a change asks every holder.

**Tests.** None but the seed.
On `7721a58d`, seeds 50832 (a deleted bucket is still seen) and 52169 (a revoked key is served) fail beside such a second machine too. Neither is traced further.
