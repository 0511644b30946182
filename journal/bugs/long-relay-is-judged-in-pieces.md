# A range stayed unavailable, because its relay came in several messages

**Found by** reading, after [an earlier fix](relay-meets-a-diverged-log.md). The round's opening check of the manual's caveats listed it, and a story then showed it.

**How it showed.** n0 logs three large puts in term 2, and is cut off. n1 logs its first entry of term 3, and is cut off. n0 logs its own of term 4. None of these reaches anybody.
All lose power, and the indexes of n0 and n2 lose rows. Only n1 can lead, its floor is n0's last entry, and the range never serves again.

**Cause.** A log takes a relay only if it then ends later. The messages with the puts end in term 2, so n1 dropped them, and the last one then followed nothing.

**Fix.** The receiver holds such messages back, and joins them to the next. So the group judges the relay whole, as the model always has. No rule or message has changed.

**Rejected.** To send a relay as one message. It may begin at the start of the retained log, so it has no useful bound. The receiver holds only what its own log lacks.

**Cost.** Those entries and their values stay in memory for up to 10 s.

**Test.** `a_relay_of_several_messages_replaces_an_entry_of_a_term_between_its_own`, seen to fail.
