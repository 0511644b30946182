# Copies of one object in parts stop a folder's move halfway

**Found by** the round's second check of clients.

**How it showed.** A folder in a versioned bucket had 600 copies of one object in parts. `mv -r` moved 400, and failed with "a value in pieces may have at most 1000 copies". So did a second run. No key was lost, but the folder stayed split. With no versioning, 1,000 copies stop every move of one of them. The manual gives the limit only for copies, of values over 16 MiB.

**Cause.** `add_holders` in `large/src/holders.rs` lists a move's new name beside the old one, and the version that is kept under the old name stays a holder.

**Fix.** A batch that only moves may take a value to 2,000 names. So every copy can be moved at least once under a history rule, and any number of times without one. The manual says what counts.

**Tests.** `only_keys_that_have_a_value_or_still_may_get_it_count_towards_its_most_copies`, which now moves them all.
