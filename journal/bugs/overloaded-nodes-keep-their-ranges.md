# Overloaded nodes keep their ranges for minutes (open)

**Found by** a load that began at its full rate on [a new cluster of 120 machines](../full-fleet.md).

**How it showed.** A dozen of 80 clients got a tenth of their rate for five minutes, and 13,232 saves failed at their time-out of 60 s. Nothing was lost, and no answer was wrong.
For over a minute five nodes each stored 75 to 180 MB/s, where the median one stored 7. They had only one to three replicas left, which neither split nor moved. Few of those saves can have been deltas.

A second run, on 48 machines at 230,000 a second, stuck in another way. After a minute the three founders still had two thirds of the bytes, in 99 ranges, and one of them was copying 80 of its replicas anew. They got a few orders to move in each ten seconds, and 25 of 32 clients were seconds behind.

**Cause.** Traced only in part. An overload makes its own saves dearer: a member lags, so [no new base gets deltas](../damaged-bases.md), and clients send values where they had sent edits. The ranges grow meanwhile, and their copies compete with those writes.
By the code, placement moves no range for balance while a member lags and is recovering (`is_ailing`). Why the first run's ranges didn't split is not known.
Receipts and the pause after futile splits were suspected, but only a purge's receipts stop a split, and that pause is at most 64 s.
The best lead is a move that never ends, since a range can't split meanwhile. `hopeless_learner` gives up only a move for balance, and only at twice a swamped node's limit for a split, which was about 110 MB/s here.

**Not tried.** Having a move take the lagging member's place; holding back an overloaded range's writes until its copy is done.

**Test.** None. Twelve machines get over the same start within 35 s, and placement's model gives a save a fixed cost.
