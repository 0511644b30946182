# Retried batches of deletes took a node past its memory

**Found by** a later check of the fixes to S3's retries and dates.

**How it showed.** Eight pyarrow clients each lost the answer to a `DeleteObjects` of 1,000 keys. Their retries took a node to 637 MiB. No release had this.

**Cause.** A retry under an id that may repeat reads 22 marks for each key, and a batch did that for all its keys at once.

**Fix.** A call reads the marks of 32 keys at a time.

**Rejected.** Deleting only 32 keys at a time: every plain batch would take 32 rounds of commits.

**Cost.** None was added. Such a retry still makes 46 reads a key, and so takes longer than a first attempt.

**Test.** `a_retried_batch_does_not_read_the_marks_of_all_its_keys_at_once` in `crates/s3/tests/wire/memory.rs`.
