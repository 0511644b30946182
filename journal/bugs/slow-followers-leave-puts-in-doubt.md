# Past the limit, puts were proposed and ended in 504

**Found by** the round's opening check of overload: 2,863 answers of 504 beside 59,137 of 429. About half of those that it traced had been proposed, and had not applied after 8 s.

**Cause.** A leader bounds the writes that are under way. But it always allowed 1 MiB, and a write no longer counted after 2 s, so that a stuck range holds up no other. Behind followers that take under 0.5 MB a second from it, the queue grew without end.
The rule that holds a stuck range's puts saw nothing, since entries kept committing.

**Fix.** A range's puts wait while any of its entries has waited 1.5 s to commit. And the leader's bound shrinks to what ends in a second, down to 128 KiB. Writes that it no longer waits for count as slow too.

The simulator had 100 puts of 40 KB a second for 30 s, and followers that take 17. These are one to four seeds for each row.

| Rules | Neither stored nor refused for overload | Stored, a second | Refused within 0.1 s |
|---|---|---|---|
| Before | 276 | 8.7 | 2,286 |
| Only the shrinking bound, from answers alone | 16 and 110 | 13 and 16 | 2,340 |
| Only the wait for a late commit | 0 | 15.9 | 523 |
| Both | 0 | 16.3 | 1,470 |
| **Both, and writes that aren't waited for count** | 0 | 16.2 | 2,440 |

**Cost.** For 5 s after a write that took over a second, a leader's first round of writes may be 128 KiB, not 1 MiB. The bound still doubles with each round.

**Left.** With followers that take 8 puts a second, up to 46 still failed otherwise than by a refusal for overload, and about 60 with followers that take 4. That is not traced. The first 1 MiB alone takes them 3 and 6 s, and a leader resigns after 4.5.
A write whose leader stalls or is replaced can end in 504 as before.

**Test.** `a_leader_whose_followers_are_far_too_slow_refuses_puts_at_once_and_leaves_none_in_doubt`. The first row is its workload without the fix.

`the_backlog_of_a_cut_is_soon_gone` passed 100 seeds before this change, and now fails its ninth: the first put after the 5 s takes 203 ms, where 200 are allowed. That is not traced.
Counting no write that expired during a stop, or keeping the bound at 1 MiB, made it fail its second.
