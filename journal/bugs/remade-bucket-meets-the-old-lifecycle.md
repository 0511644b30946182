# A deleted bucket's lifecycle expired later keys

**Found by** a check of the fix for [hidden lifecycles](lifecycle-outlives-its-bucket.md). 0.5.0 has it too.

**How it showed.** A bucket was made again before its deletion had been answered, and its first 5 objects expired. After a deletion
that got 504, keys that were put under that name expired for a minute.

**Cause.** A deletion removed the bucket, then its rules, and then told the leaders. A creation that found no rules told nobody.

**Fix.** From format 6 on, a deletion first pauses the lifecycle, and has the bucket's ranges note that. It resumes once the bucket has
lost its mark: at once after a refusal, or by the sweep after a crash. In any format, a creation has those ranges note the table.

Dropping the lifecycle first would lose it whenever a put then saves the bucket. Waiting for every node's copy would have made each
creation take a second, and a note without that wait holds the range's writes until its leader has the table. So a leader now reads the table before it proposes a note.

**Cost.** A creation needs a majority of each range under the bucket. After a deletion that is cut short, objects may expire a minute late.

**Tests.** `a_bucket_that_is_made_again_at_once_meets_no_old_lifecycle`, `a_lifecycle_ends_with_its_bucket_though_the_deletion_fails_just_then`
and `a_lifecycle_resumes_if_its_bucket_s_deletion_fails`, all seen to fail.
