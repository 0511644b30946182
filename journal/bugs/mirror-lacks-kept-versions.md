# A healthy mirror had 20 of 100 kept versions

**Found by** a review of release 0.6.0.

**How it showed.** A draft was saved ten times a second under `history`, and `--once` exited 0.

**Cause.** Only current values were copied, and the target's rule kept those that happened to arrive.

**Fix.** [Kept versions travel as rows](../copies.md).

**Test.** `a_target_gets_every_version_of_a_draft_however_fast_it_is_saved_and_however_long_its_mirror_stops`.
