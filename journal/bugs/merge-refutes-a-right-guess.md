# A merge of incomplete copies undid puts that an intact row had

**Found by** one seed of 100,000, in which every index loses rows.

**How it shows.** A key's date is ahead of the clocks. With the third node down, it gets a put, and then a conditional put with an idempotency key. All three indexes lose rows,
one of them that key's. `recover` merges on that node and names no key. The key then has the third node's old value, though the other two both had the last one.

**Cause.** The start replays both puts without the key's row. So the second is a guess, and both are dated as a new key's. The guess is right: it stores the same version as the other copy.
But the merge compared whole outcomes, and their dates differed. So it took the row for refuted, and a refuted row gave way to any other version, however old. That also
happened after the certain row had replaced the guessed one, since both have the same version. Only format 5 dates a put as it applies.

**Fix.** An intact row gives way to an earlier one only if a certain receipt shows that its write did not store that version. The rule now judges both rows, by the receipts of every copy,
which are all read before the first item. Until now the order of the copies mattered, and another copy's wrong guess was never refuted. Those two were found by reading, and have no test:
they need a repeat in the log, which leaders no longer propose.

As a second line, the merged keys are compared with every receipt and tombstone, and each that is behind one is named. That would have named this key. It also names
a deleted key that a lagging copy brings back, which came back silently before.

**Wrong guess.** We first suspected the lagging copy's log, since its writes are ordered by stamps and that node's clock was ahead. It had no write left to apply.

**Tests.** In `index_loss/receipts.rs`, `a_right_guess_with_another_date_does_not_give_way_to_a_lagging_copy` and the two stories after it. All three fail without the fix.
