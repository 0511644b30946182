# Saves got 504 when their leader died after both followers had restarted

**Found by** the round's opening check of the manual's caveats. All eight saves in flight failed.

**Cause.** A member calls an attempt void only if it has applied every entry that could be it. One that had restarted within the term could not tell whether
the attempt came before that. A forwarder with a replica dates its attempt by its applied index, but one with none had nothing to date it by.

**Fix.** A pong has its sender's count of ticks. A member notes its leader's, from a pong that was made after it began to watch. The forwarder sends the count of
a pong from before the attempt. If that is greater, the attempt came later. No clock is involved, and both fields are optional.

**Rejected.**

- An applied index in the leader's answers, as first proposed. With many ranges, a forwarder's last answer from one is usually older than the restarts.
- A new term after a follower's restart. It would void writes in every range, at each restart.

**Test.** `no_save_fails_when_a_leader_loses_power_after_both_of_its_followers_have_restarted`, seen to fail. It first passed on the old code, since placement handed the range over between the restarts.

On real processes a lone range's leader never outlasts both restarts. The follower that leads the system range hands that to it, and placement then evens out the leaders. So the story turns
placement's orders off. With many ranges some leaders stay, and all of 645 saves then succeeded.

**Cost.** A few bytes in each pong, and one look-up for each put.
