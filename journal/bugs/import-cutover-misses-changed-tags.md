# The documented cutover of an import missed changed tags

**Found by** the round's opening review of the manual's warnings.

**How it showed.** Tags that changed between two imports stayed as they were, with exit 0, unless the second had `--verify`. So did the headers of a second put within one second.

**Cause.** No listing shows either, and only `--verify` read a copied version again.

**Fix.** The run that unlocks the bucket compares each copied version's headers and tags. It gets one byte, since a `HEAD` may be answered with other headers.

**Cost.** Two small requests for each version, during the cutover's downtime. A version that the source has archived meanwhile is left out, as a first import would leave it.

**Test.** `the_last_import_brings_tags_that_have_changed_since_the_first`, seen to fail.
