# Behind a slow link, a replica with a large value never caught up

**Found by** the round's opening check of the core.

**How it showed.** A link of 1 MB a second carried one value of 16 MiB again and again, and the follower kept none of them.

**Cause.** Every fetch had 15 s. A late answer was thrown away, and the copy began again.

**Fix.** A fetch gets 15 s, and one more for each 256 KiB. Each time that a peer's answer is late, its time doubles, for pages of keys too. It halves
when values come well in time. A call still ends at once when its peer is seen to be down.

**Wrong guess.** Halving after any quick answer would undo each doubling, as a copy begins with a short page.

**Cost.** An answer that is lost while the link stays up is waited for longer.

**Test.** `a_value_that_takes_long_on_the_link_arrives`.
