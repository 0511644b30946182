# A mirror's lag promised writes that the target lacked

**How it showed.** A checker compared the target with each lag that was reported. A key that was put, listed, and deleted before it was read, kept its value from before the put.
And during the first copy the lag was the plan's age: 0.1 s, with an empty target.

**Cause.** The pass left that key to the next one, which would list the delete, but still counted itself as complete.

**The fix.** The same pass deletes the key. The lag is infinite until the first copy is whole.

**Test.** `a_key_that_is_deleted_between_its_listing_and_its_read_is_deleted_before_that_pass_counts_for_the_lag`.
