# A repeat whose leader's answer was lost waited for 8 s, and got 504

**Found by** a later check of the fixes to receipts. No release had it.

**How it showed.** Clients repeated keyed puts through a follower, whose link to the leader was reset and worked again at once. The repeats that were under way hung until their deadline.

**Cause.** A forwarder that loses an answer waits to see the attempt's entry on its own replica. Since [repeats stay out of the log](repeat-whose-receipt-all-lost.md), they had none.

**Fix.** The barrier that the leader logs in place of a repeat takes the attempt's id. The leader has dropped the attempt by then, and serves each only once. So a forwarder that sees the barrier tries again, as after a void entry.

**What was rejected.** Asking for the receipt while the attempt's fate is unknown. If that receipt were about to expire, the client could get the first answer, and the attempt could still apply afterwards.

**Cost.** None. An attempt that never reached the leader still ends in 504, as any write does.

**Test.** `a_repeat_gets_its_first_answer_though_the_leader_s_is_lost`.
