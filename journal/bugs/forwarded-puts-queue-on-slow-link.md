# Under overload, answers came at the last moment

**Found by** the fault scenario `overload`, whose slowest answer often took 9.3 s of the 10 s allowed.

**How it showed.** 9.3 s is when the front end gives up on the store, and answers 504. Three runs gave 8.8 to 9.0 s.

**The cause.** A node could always have 6 MiB on their way to one leader, whatever the link. At 20 Mbit/s that is a queue of over 3 s, from which a put can't
be taken back. It came on top of up to 3 s of waiting to be sent, and as much again for memory in the front end.

**The fix.** An answer that takes over a second shows how much the way carries in one. For the next 5 s no more than that is sent ahead, down to one message.
Two runs then gave 7.0 and 7.4 s.

**What was rejected.** Shorter waits. They would refuse puts that a busy disk takes in time.

**The cost.** None while answers take under a second. Beyond that, puts that used to queue on the link wait where they can get 429.

**Test.** `puts_that_are_forwarded_over_a_slow_link_soon_stop_queueing_on_it`.
