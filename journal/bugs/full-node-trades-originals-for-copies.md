# A full node gave up the originals of copies that it had missed, and `recover` lost them unnamed

**Found by** the round's fourth check of `recover`. [The fix that hands moved blobs on a page at a time](catch-up-writes-all-moves-at-once.md) brought it.

**How it showed.** A small node is away while 4,000 keys are copied, and has no room to catch up. The two others are lost. After `recover`, up to 2,307 originals are absent, and none is named.

**Cause.** With a short index, each new row took the place of its holder's, as after a move. The comparison that should have brought a copied holder back had no room for it.

**Fix.** The node first asks the leader's snapshot for each holder. Its row goes only if that key is gone. A holder that has been put again stays too, since `recover` would not know of the key otherwise.
So does one beyond the snapshot's span, of which the leader may know nothing. The new key is then left out, as any other that has no room.

**Cost.** One small call for each holder, only while the index is short. In that state, a value that has moved across a split is fetched and not handed on. So was one whose old key was put again, [which lost values](full-node-drops-rotated-values.md).

**Test.** `a_follower_with_no_room_for_missed_copies_keeps_their_originals_for_a_recovery`. Its first form passed without the fix: the originals came first in the comparison, and got the room that a merge had freed.
