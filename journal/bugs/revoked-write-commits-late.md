# A revoked key's write committed after the revocation's 204

**Found by** our own reading of [the fix for leases](revoked-key-writes-beyond-a-cut.md), and then shown on seven real nodes.

**How it showed.** A range's followers hung and died. Its leader proposed a put with a stored key, and answered 504. The key was revoked with 204.
Once a follower was back, the put applied.

**Cause.** A revocation waited only for the writes that leaders were still serving. One that had timed out, or whose leader had died, was still in a log.

**Fix.** Once no leader can propose with the key any more, the revocation commits an empty entry in every range (`access/barrier.rs`). Each range
answers with its bounds as of that entry, and the walk goes on from there, so a stale route or a split leaves no gap. A frozen range doesn't count.
If any range can't commit, the answer is 504.

**A wrong guess.** That this needs a new call, and so a format. `StartCheck` already commits an entry and returns the range, and with an empty span it reads
nothing. A leader of 0.3.0 serves that as it is.

**Rejected.** Having leaders own up to their writes until each is decided: the entry may be in a dead node's log. Passing only the ranges under the key's
prefix: a repeat after 504 no longer finds the key's record.

**Cost.** One small commit in each range, 256 at a time. While any range has no majority a revocation gets 504, though the key has stopped working.

**Tests.** `a_revocation_is_not_acknowledged_while_a_range_may_still_commit_one_of_the_key_s_writes`, and the story `a_barrier_passes_only_once_the_range_s_earlier_writes_are_decided`.
