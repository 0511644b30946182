# `mv -r --force` moved a new key over the one that had moved

**Found by** the round's second check of the clients.

**How it showed.** A client made a document under the 1,000th name as soon as that was free. It replaced the moved one, and `mv` exited 0.

**Cause.** Each listing began at the last name of the batch before, and so had it again.

**Fix.** That name is passed over. Beginning just after it would put a zero byte into a bound, where release 0.5.0 may split a range.

**Cost.** None.

**Tests.** `a_key_that_takes_the_last_name_of_a_moved_batch_stays_there`.
