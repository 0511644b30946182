# A point outlived a rollback that undid a batch across ranges

**Found by** the round's third check of the core, by reading. A story then showed it.

**How it showed.** The disks are copied while a batch is prepared in one range, and has yet to commit in its home. It commits, and a reader scans before the first range has carried it out.
After a rollback the batch is aborted. The reader's point was still good, and its copy kept the batch for ever.

**Cause.** A scan shows a committed batch early, from its intents. If the home lies outside the span, no stamp of the point stands for that commit.

**Fix.** In format 6, such a scan of changes takes further cuts until those batches are carried out. Its point then also *rests on* the stamps that its ranges have by then, and ends if a range has skipped one.
A point that is too large keeps only the greatest, as it does of its own.

**Rejected.** To answer from the first cut that shows no batch early: beside steady batches there may be none. To end the point whenever a range had an intent at a stop: a plain power cut would do that too.

**A first story that failed.** It dropped the calls that resolve the batch, so the scan waited out their timeouts and got 503. It now drops the entries.

**A fault of the fix,** found by reading it. A range may store a skip between the two cuts. The later stamp then seemed to be from another history, so the point now takes the later cut's skips as seen.
`a_point_outlasts_a_skip_that_its_range_stored_before_the_stamp_that_it_rests_on` was seen to fail.

**Test.** `a_point_that_saw_a_batch_early_ends_with_a_rollback_that_undoes_it_and_outlasts_a_plain_stop`, seen to fail.

**Cost.** One more field in such a point, and at least one more cut for its scan. That gets 503 if a range can't carry out the batch for some seconds, as a get of its keys does.
