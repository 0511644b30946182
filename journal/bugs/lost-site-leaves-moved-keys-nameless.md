# A lost site left moved documents with neither name

**Found by** the round's opening check of the manual's caveats, in release 0.5.0.

**How it showed.** 556 of 600 were gone at the target, just after `mv -r`.

**Cause.** The deletes outran the values.

**Fix.** From format 6, a delete waits until every part has copied the values of a pass that began after it was read. See [the decision](../unsettled-passes.md).

**A fix that failed.** At first deletes were held in any format. Release 0.5.0 drops the note's new field, so `--once` then ended before the deletes. `no_pass_of_a_mirror_to_a_target_of_format_5_counts_before_its_deletes_are_made` shows that.

**Test.** `a_moved_value_keeps_its_old_name_at_the_target_until_it_has_the_new`. The test of a key that is deleted between its listing and its read now goes by the lag's time, and not by the count of passes.
