# A put through S3 named a version that was not kept, and its retry named another

**Found by** the round's opening check of versions.

**How it showed.** Beside changes of a bucket's versioning, about 70 of 450 answered ids did not exist. A retry after such a change named no version, or a later one.

**Cause.** The answer went by the front end's copy of the rules when it answered. The write had gone by the leader's when it was proposed. A retried completion also asked the current object before its receipt.

**Fix.** From format 6, S3's puts ask for an outcome that says whether the write was kept. The receipt has that outcome, and a completion looks at it first.

**Rejected.** Putting that into every outcome. Receipts are replicated, so what an entry leaves must depend on the log alone, and a flag in the entry is what tells a replica of format 6.

**Test.** `a_retried_put_names_the_version_that_its_first_attempt_did`, seen to fail.

**Cost.** A byte in each of S3's receipts, and up to 13 in the entry of a put with no idempotency key.

**A copy that takes over 9.5 s** sends its headers before it writes, so it chooses its id first. A second reading of the known issues found two such copies that still named none:

- In a suspended bucket, a rule of history gives versions ids too. The choice went by the bucket alone, and now goes by the key's rules, as the leader does.
- Versioning began meanwhile. The answer was checked against its headers only if those had an id. It now fails whenever they differ, and a repeat names the version.

`a_copy_whose_answer_begins_early_names_the_version_that_a_rule_keeps_under_suspension` and `a_copy_during_which_versioning_begins_succeeds_only_with_the_id_of_its_version` were both seen to fail.
An early answer still lacks `x-amz-copy-source-version-id`, which would only repeat the request.
