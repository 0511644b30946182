# A dead shared connection kept its calls past the timeout

**Found by** the round's opening check of clients.

**How it showed.** After 500 KB of answered puts, a get waited 32 s on a connection that had died unseen, and failed on a healthy cluster.

**Cause.** Bodies without credit earned a connection more time, but credit returns only at 512 KiB or in a heartbeat.

**Fix.** Only the bodies of open calls count.

**Cost.** None.

**Tests.** `bodies_that_have_been_answered_earn_a_dead_connection_no_time`.
