# A leader that knew only two clocks dated a value by the fast one

**Found by** seed 9006208 of `7b4e4217`, `expired late`. Nothing was lost, and the lost flashes of that run played no part.

| Time | Event |
|---|---|
| After 0.31 s | n1's clock jumps 12.7 hours ahead. While it leads, it knows all three clocks, and dates writes rightly |
| 8.88 s | n2 is killed, and n0 starts. So n0 reads only n1's clock and its own |
| 9.45 s | n1 is stopping, and hands its ranges to n0 |
| 9.58 s | n0 dates a put by n1's clock. The value outlives its rule's 4 s |

**Cause.** `TimeOfDay::late_unix_ms` takes the later of two clocks that disagree, for a value's own expiry and for the dates in a range that has rules. That is [deliberate](expiry-from-a-slow-clock.md):
the leader's own clock may be the slow one, and an early date would delete the value early. So one fast clock is enough, if a leader has not read the third since its start. The check excuses only several wrong clocks.

**Fix.** Either clock is wrong in one of the two histories, so the leader takes neither. While half of its clocks are over 30 s from the others, it refuses with 503 each write from whose date an expiry counts.
The calendar breaks the tie in one direction only. It is never ahead of most clocks, so a clock that is behind it is wrong. But it lags after an outage, so it says nothing against a later clock.

**Cost.** Such writes get 503 while one of three nodes is down and another's clock is fast, or slow since an outage of all.

**Test.** `a_leader_that_knows_only_its_own_clock_and_a_fast_one_dates_nothing_that_expires`. `nothing_expires_early_for_having_been_written_while_one_of_two_clocks_was_slow` holds the other side.
