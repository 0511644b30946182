# A read-write key changed what a version reads

**Found by** the round's opening check of access keys, input and the clients.

**How it showed.** Through a mirror's write, the version that was "pay 100" came to read "pay 999". Its old ETag still got 304.

**Cause.** A mirror names the versions that it makes. The route stripped only a value's earlier id for a key below `owner`.

**Fix.** Every change at a mirror's target takes an `owner`. Comparing checksums could not replace that: a CRC is easy to match, and a version that is gone can't be compared.

**Cost.** A target's read-write key must be replaced.

**Tests.** `a_read_write_key_cannot_change_what_a_version_reads` and `every_route_takes_its_role_and_no_lesser_one`.
