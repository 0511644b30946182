# An object that a copy through S3 brought back had the time of its first put

**Found by** reading the fix for [puts with dates](edit-after-a-date-ahead-expires-early.md).

**Cause.** Such a copy is a put, with its source's attributes. If it also inherited a date that was ahead, its restored or mirrored copy would count its life from the first put.

**Fix.** A copy drops that attribute, as it drops an expiry. Destroying a delete marker keeps it: that is no write, and the value has the life that it had, as one with no such attribute does.

**Test.** `an_object_that_a_copy_brings_back_does_not_count_its_life_from_the_first_put`, seen to fail.
