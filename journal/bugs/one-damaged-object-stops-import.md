# One unreadable object stopped an import for good

**Found by** the round's opening trial as a user.

**How it showed.** One damaged file in MinIO gave 503 to every get. Each run ended there, and 0 of 199 sound objects arrived.

**Cause.** Only a refusal that can't pass left an object out.

**Fix.** After all attempts, the import asks the source for the bucket's versioning. If that is answered, the failure is the object's, which is named and left out. Otherwise the run ends, so a source that is down doesn't have every object left out in turn.

**Test.** `an_object_at_which_the_source_always_fails_is_left_out_and_the_others_arrive`, seen to fail.
