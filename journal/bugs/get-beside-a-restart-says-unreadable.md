# A get said that a value was unreadable, just as its only holder restarted

**Found by** the story `drives_that_were_all_taken_for_lost_bring_their_values_back`, once other changes had shifted its timing.

**Cause.** A node learns of a peer's restart from its next pong, and then ends all calls to it. A fetch that the new process was answering counted as "it lacks the value".

**Fix.** A read asks again if the peer has another boot by then.

**Test.** That story.
