# An expired access key read a document that was saved later

**Found by** the round's opening check of plain use.

**How it showed.** A wait for changes got a document that was saved 30 s after its key's first 401.

**Cause.** A key's expiry was checked as a request came. A wait scans again for up to ten minutes, under that first grant.

**Fix.** A grant has the time that its key has left, and a wait ends by then, with no change and a good point. The next request gets 401.

**What failed.** The first answer was a sentence in the manual, which stopped nothing.

**Rejected.** To break off every request at the expiry, as at a revocation. A download or a scan shows a moment at which the key was good, and Amazon lets those end too.

**Cost.** None.

**Test.** `a_wait_ends_when_its_access_key_expires`, seen to fail.
