# A full node gave up values that moves had made kept versions, and `recover` lost them unnamed

**Found by** the round's fourth check of [the fix for copied keys](full-node-trades-originals-for-copies.md), which did not cover it.

**How it showed.** A small node is away while keys are copied, and then moved under a history rule. It has no room to catch up, and the two others are lost. After `recover`, a value has neither its old
name nor its new one, only a copy's.

**Cause.** The leader's snapshot lacked the old key, so its row gave way to the first key that had taken its blob. The kept version then found no room.

**Fix.** The question for a holder takes in its history. It is not gone if a kept version has the blob, or if the history is longer than a page. The comparison already keeps a key whose new versions have no room.

**Cost.** While the index is short, the answer can be a page of versions.

**Test.** `a_follower_with_no_room_for_missed_moves_keeps_the_versions_that_they_have_kept`.
