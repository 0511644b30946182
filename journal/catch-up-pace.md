# Catching up under load

**The problem.** A node that misses more than the kept log copies its ranges, four at a time. [Copies got](pacing.md) what clients left of half the disk, or an eighth of their
writes, and three times that only on a node that led nothing. It was given ranges to lead within seconds. Meanwhile the ranges that waited fell further behind, so the time grows exponentially with
the load over the rate of copies. At 15 TB that is days.

**The changes.** While a node copies a range in which it has a vote, or has lost one, its copies get all that clients leave. Placement gives it nothing to lead until it is behind in no range.
Moves and repairs keep their old share, since many nodes share a repair, and those lead ranges.

All runs are of [the full-size benchmark](full-size.md), one each. Clients write 80% of what the disks can, and the node misses 20 s, so spare speed allows 80 s.

| Copies get | Keys | Healthy after | It led | Worst p99 of 5 s |
|---|---|---|---|---|
| As before | 1 million | 246 s | Nothing | 177 ms |
| Three times what is spare | 1 million | 76 s | Nothing | 134 ms |
| What is spare of 105% of the disk, and it leads if no *voter* of its lags | 10 million | 71 s | 175 ranges | 1 s |
| **The same, and a suspended member counts as behind** | 10 million | 86 s | Nothing | 322 ms |
| The same, with stand-ins and rations in the code | 1 million | 81 s | Nothing | 164 ms |

Some runs beat 80 s since the mean value is a little under 150 KB. With three times the spare speed, copies starved the log, and ranges that had caught up fell behind again: 81 became 215.
The third row was a wrong guess: after an outage of over 50 s a node has no vote anywhere, and so lagged nowhere.

**The estimate is still wrong, and a better one failed.** `status` goes by the ranges that are done. If they are copied in turn, each takes longer than the last, and it said a quarter of the truth.
In theory the forecast of the whole time then grows linearly, so we fitted that line, and solved for its end. On the formula it was true to a factor of two. On real nodes it
gave 0.35 to 12, and 0.3 to 35 times the truth. Ranges that follow the log all end together, and that looks like a catch-up that never ends. It was taken out again.
A true estimate needs the bytes that a node has missed, which only each range's leader could count. **Superseded** by [the time left](estimates.md).

**Seen on the way.** After a clean stop of all three nodes in turn, a fifth to a half of the ranges have a replica that lacks the last leader's empty entry. No log survives the restart,
so each compared all its keys: 20 to 50 s at 10 million. That is [fixed](bugs/full-stop-compares-every-key.md).
