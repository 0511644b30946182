# Writes got 504 if the peer that passed them on fell silent

**Found by** the check of [passing calls on](each-member-has-a-broken-link.md). It paused that peer, and the writes that it had not sent yet got 504 after 8 s.

**Cause.** No member can call such an attempt void, since its term goes on and the peer may wake.

**Fix.** The caller asks the leader, by another way, to *bar* the attempt. A leader remembers each attempt that came through a peer until it expires. If this one has not come, it never will be taken, and the caller makes a new one.

| Rejected | Why |
|---|---|
| To send the same attempt again | A refusal of the second copy would say nothing of the first |
| To remember the last 256 attempts, as for repeated calls | A version is made before its write queues, so a slow tenant's could pass for a repeat |

**Not covered.** A batch's sections, and a prefix delete's steps, still wait for their deadline. They then get the answer of any lost call.

**Tests.** `a_write_goes_another_way_if_the_peer_that_passes_it_on_dies`, which was expected to fail, and the story after it.

**Cost.** One more call in format 6, and a comparison for each forwarded write. A leader keeps 24 bytes for 10 s for each write that was passed on.
