# A purge said OK, and left text that an edit had removed

**Found by** a check of the promises of release 0.6.0.

**How it showed.** A document with history was copied to a draft. The draft gained a secret and lost it by two edits, and was moved back. No version had the secret, yet
all three indexes kept it after a purge.

**Cause.** A purge spares an edited value if the value before its last edit is a kept version. It knew a value by its blob and the length of its tail. That holds along one key's
edits, but a copy forks them, and the document had an edit of its own that was just as long as the secret's.

**Fix.** It compares the tails' bytes. A checksum would have been shorter, but the items are in memory anyway.

**Cost.** A comparison of up to 32 KiB for each version.

**Test.** `a_purge_erases_what_a_draft_s_edit_removed_though_a_kept_version_has_an_edit_of_that_length`, seen to fail.
