# A leader that knew only two clocks dated a value by the fast one

**Open.** Found by seed 9006208 of `7b4e4217`, `expired late`. Nothing was lost, and the lost flashes of that run played no part.

| Time | Event |
|---|---|
| After 0.31 s | n1's clock jumps 12.7 hours ahead. While it leads, it knows all three clocks, and dates writes rightly |
| 8.88 s | n2 is killed, and n0 starts. So n0 reads only n1's clock and its own |
| 9.45 s | n1 is stopping, and hands its ranges to n0 |
| 9.58 s | n0 dates a put by n1's clock. The value outlives its rule's 4 s |

**Cause.** `TimeOfDay::late_unix_ms` takes the later of two clocks that disagree, for a value's own expiry and for the dates in a range that has rules. That is [deliberate](expiry-from-a-slow-clock.md):
the leader's own clock may be the slow one, and an early date would delete the value early. So one fast clock is enough, if a leader has not read the third since its start. The check excuses only several wrong clocks.

**Why it stays.** The earlier clock loses data in the other history. The calendar might break the tie where it has been kept through the restart, but it lags after an outage. That was not tried.

**What to do.** Set the clock right, and delete such values. They expire late by as much as the clock was fast.

**Test.** None but the seed. `nothing_expires_early_for_having_been_written_while_one_of_two_clocks_was_slow` holds the other side.
