# A bucket's lifecycle named other users' folders

**Found by** the round's opening check of access rights.

**How it showed.** A read-only key for `docs/ada/` got the rule for `bob/job-applications/`.

**Cause.** The call asked only whether the key may see the bucket.

**Fix.** It gives the rules that bear on the key's prefix, as `/v1/copy` does. Refusing the call would have broken programs that read their own. CORS rules name no objects, and stay as they were.

**Test.** `a_key_is_shown_only_the_lifecycle_rules_that_bear_on_its_prefix`, seen to fail.
