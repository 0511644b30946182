# Strangers could test names of buckets

**Found by** the round's opening check of access rights.

**How it showed.** An unsigned get with `Host: NAME.example` got 400 if a bucket had that name, and otherwise 403.

**Cause.** The check for a host that may mean a bucket came before admission.

**Fix.** For an unsigned get it comes once the object has proved public. It can't be left out, or the get might be given another object than it meant. So whoever knows a public object can still test names with it.

**Test.** `an_unsigned_get_learns_no_name_of_a_bucket_from_its_host`, seen to fail.
