# A batch was prepared by a leader that had not heard of format 5

Nodes hear of a new format one by one. A node that had it ran a batch, and asked another range's leader to prepare. That one was still in format 4, so its entries had no time. They applied all the same, and left intents in a range whose stamps had not begun.

A follower in format 4 then copied that range. It took the count of intents, but didn't ask for their rows, since such a range has none. So it could not resolve the batch as the others did. In the seed that found this, the batch had been
aborted, and only the count differed. Had it committed, that replica would have missed its writes.

Writes with no time were void already in a range that had stamps. Now a batch's entries, a mirror's, and any that keep a version are void with no time in any range, and are tried again. Refusing them in the leader would have taken a check for each way in.

`a_leader_that_has_not_heard_of_format_5_prepares_no_batch` fails without it.
