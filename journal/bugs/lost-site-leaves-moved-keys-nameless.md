# A lost site left moved documents with neither name

**Found by** the round's opening check of the manual's caveats, in release 0.5.0.

**How it showed.** 556 of 600 were gone at the target, just after `mv -r`.

**Cause.** The deletes outran the values.

**Fix.** A delete waits until every part has copied the values of a pass that began after it was read. See [the decision](../unsettled-passes.md).

**Test.** `a_moved_value_keeps_its_old_name_at_the_target_until_it_has_the_new`. The test of a key that is deleted between its listing and its read now goes by the lag's time, and not by the count of passes.
