# An upload was aborted, and became an object too

**Found by** reading, in a check of S3. A test then showed it.

**How it showed.** An abort got 204 while a completion was under way. The completion got 200, and replaced the object.

**Cause.** An abort only deleted the upload's record. A completion doesn't look at that again once it has counted itself there.

**Fix.** An abort first leaves a receipt under the name by which the counted completions write, so the object's range decides between them. The loser gets `NoSuchUpload`.
The record is deleted only if no completion has been counted meanwhile. Format 4 has no such receipts, and keeps the race.

**What failed.** The first fix left its receipt under the plain name, where completions write under that of their first round. Its look at the object narrowed the race enough to pass the test.
The check of the fix still saw both succeed in 3 of 762 races. The test now also holds the completion's write back for 2 s, and fails on that fix.

**Rejected.** To refuse an abort while a completion is counted. One that was cut short stays counted, and that is just when clients abort.

**Cost.** One more write for an abort after a completion that was cut short.

**Test.** `an_abort_and_a_completion_never_both_succeed`, seen to fail.
