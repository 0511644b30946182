# A range stayed unavailable, because its best log couldn't be relayed

**Found by** seed 70868 on `a7e1cbdf`.

**How it shows.** n1 leads, is cut off, and logs puts up to 3.135. n0 is elected, logs its empty entry 4.123, and loses rows of its index. n2 is in the middle of a catch-up.
All reboot. The range never has a leader again. Release 0.4.0 has the same rules.

**Cause.** Only n1 is whole, and its floor is 4.123. A relay was taken only by a log that ended just before it, and n1's went on in another way.

**Fix.** A follower takes a relay whenever its log then ends later, by term and then by index. That log is the start of a later leader's, which had every entry that can commit.
The message is the same, and an earlier release ignores such a relay.

| Rejected | Why |
|---|---|
| Take it only if the follower's term is no later than the relay's, so that it is just a late append | One more failed election would bring the wait back |
| The follower asks a second time, from its commit index | The sender may have trimmed that entry, and it can find the common point itself |

**What that left.** A long relay comes in several messages, and each was judged alone. See [its own entry](long-relay-is-judged-in-pieces.md).

**Tests.** The transcript `relay_diverged`. The model's relays now replace entries too.
