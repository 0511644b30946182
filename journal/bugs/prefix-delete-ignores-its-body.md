# A prefix delete dropped a bound that was given in its body

**Found by** the round's opening check of leads.

**How it showed.** `curl -d end=logs/2026` on `/v1/delete-prefix?prefix=logs/` deleted all of `logs/`.

**Cause.** The body was never read.

**Fix.** A body gets 400. An empty one, or `{}`, is taken, since some libraries send one with every POST.

**Rejected.** Going by the headers alone, which would refuse an empty body that comes in chunks.

**Cost.** None.

**Test.** `bad_requests_are_refused`, in the cluster tests.
