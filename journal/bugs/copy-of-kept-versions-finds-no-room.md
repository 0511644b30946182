# A full node never caught up on deletes that kept versions

**Found by** the simulator's crowding runs, in about one of 800. Seeds 2107982 and 2109087 show it at b1958a91.

**How it showed.** A full node was away while long rows were deleted under a history rule. Its copy of the range never ended, though its peers of the same size held it all.

**Cause.** A copy added the kept versions of a whole page before it removed any of their old rows. That made the index short. The old rows then had to stay, as some versions had no room.

**Fix.** It takes a page in steps, and each step's old rows go before the next.

**What failed.** A story with short keys passed without the fix.

**Left.** An index that is short already, for another reason, still leaves the copy partial until keys are deleted.

**Cost.** Up to one more read of the index for each step.

**Test.** `a_full_follower_copies_the_versions_that_missed_deletes_have_kept`.
