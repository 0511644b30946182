# A vouch left an absent trustee free to vouch for a copy

**Found by** reading `node vouch` against the rule for parking. The model and a story then showed it. No release had it.

**How it showed.** n0 crashes, and n1 stops cleanly, so it parks with n2 as its trustee. Its disk is copied. n2 crashes, n0 and n1 start, and the operator rightly vouches for their
disks. They take a put. Later n0 is down, n1 starts on the copy, and n2 is back. A get gave the value from before that put, with only one disk old.

**Cause.** A trustee's word is enough because nobody can act as the parked replica without asking it. An excuse let n1 do just that.

**Fix.** A parked replica is excused from waiting for anyone but its trustee, unless the third voter knows that the trustee has released it. If that machine is gone for good, an
empty node under its name ends the wait.

**Tests.** `a_vouch_does_not_leave_an_absent_trustee_to_vouch_for_a_copy_of_a_parked_disk`, and the model's flaw `excuse-trustee`.
