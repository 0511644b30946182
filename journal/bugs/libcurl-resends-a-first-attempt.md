# pyarrow's delete or copy applied twice after one broken connection

**Found by** a later check of the clients.

**How it showed.** A connection that had been used before broke, just after a delete was applied. Another client put the object. The delete
then came again, as a first attempt, and removed that put. Release 0.3.0 was right here.

**Cause.** libcurl resends such a request by itself, with the same bytes. Since the fix for forked workers, a first attempt that finds
its name taken applies.

**Fix.** libcurl resends only from a used connection, and onto a new one. So a first attempt of the C++ SDK with no `Expect` leaves a mark
of its second and its kind of connection. If its name is taken and the other kind's mark is there, it counts as a retry.

**Rejected.** Taking every first attempt of the same second for a retry: forked jobs that delete one lock in turn would fail. Holding each
answer until its second has passed, so that no later call can share it: one delete a second.

**Cost.** One more small write before each delete and copy of that SDK. Forked calls of one second, of which just one is the first on its
connection, may get 504.

**What stays open.** A proxy hides the kind of connection, [unless it shows itself](libcurl-resends-that-went-unseen.md). A range with no room for the mark goes without it.

**Test.** `a_first_attempt_that_libcurl_sends_again_is_a_retry_and_a_forked_call_is_not` in `crates/s3/tests/wire/shared_ids.rs`.
