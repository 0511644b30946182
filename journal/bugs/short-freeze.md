# A write that waited through a freeze of 10 to 15 s applied

**Found by** the round's last check of a record of requests against the promises. Release 0.3.0 has it too.

**How it shows.** A follower was frozen with its clocks for 12 to 14 s. In 7 of 54 such freezes, puts that had waited on its connections got 200, and undid later puts.
None did in 13 freezes of 16 to 20 s, nor in 22 with the clocks running. Their clients were still waiting, so the history is linearizable, but the manual promises 503 after 10 s.

**The cause,** by reading. Such a node learns of its absence only from a peer's time, and the writes race the pings. Then only their expiry holds them back, which is 15 s.

**Fix.** A change lasts 10 s, as long as the longest pause that is no absence. The fear was that this would refuse writes that are only slow, but a node gives up on a request after 8 s anyway.
Nodes of 0.4.0 still give a change 15 s, so receipts and the leap beyond a frozen node still allow for that. `types/timeouts.rs` derives them all.

**Test.** `a_write_that_waits_through_a_short_freeze_is_refused`, with freezes of 11 to 14 s.
