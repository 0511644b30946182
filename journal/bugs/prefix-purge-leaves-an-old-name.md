# The purge of a prefix leaves the old name of a value that was moved into it

**How it shows.** `inbox/diagnosis` is moved to `users/ada/note`, which is deleted. `purge --prefix users/ada/` erases the value, and the files still have `inbox/diagnosis`.
A purge of `inbox/`, or of all keys, erases that.

**Cause.** The name is in a tombstone, perhaps a receipt and a bound, and the outdated rows of those. Nothing ties them to the prefix.

| Option | Why not |
|---|---|
| Erase all other tombstones, or all that moves have left | It [ends other accounts' points](prefix-purge-ends-other-points.md) at each purge |
| The tombstone has a digest of the new name's folder, and the purge erases those that match | It misses the names before the last, as in `inbox/1` to `inbox/2` to the prefix, and all that 0.6.0 has moved. It needs a field in clauses, intents and tombstones, and a purge of any prefix would rewrite all tables of the index |
| The item carries a number through all its moves, and each of its tombstones has that | It follows a chain. But the number is gone once the value is overwritten, or its last key is put again |
| The item lists its old names | It would keep deleted names alive, which a purge of those must then rewrite |

**Fix.** Each move leaves [a record](../records-of-moves.md) of its own, which no later put of either name removes. The purge follows those back from its prefix, and erases each old name's tombstone,
receipts, bound and record. It drops the outdated rows of all keys, since a name is in those long after its tombstone has expired.

**Tests.** `the_purge_of_a_prefix_erases_the_old_name_of_a_value_that_was_moved_into_it`, which was an expected failure, the story after it, and the simulator's `--missed-moves`.
