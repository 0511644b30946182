# Calls that waited on a shared connection were given up as stalled

**Found by** a tester, before any release: 5 of 20 puts of 2 MB failed on a link of 8 Mbit/s.

**Cause.** Each attempt watched its own body's progress, and one that waited its turn had none.

**Fix.** No attempt on a shared connection has a watch of its own. The connection fails all its calls once the node's heartbeats have stopped for too long.

**Test.** `a_call_waits_for_as_long_as_its_connection_lives_and_fails_once_that_is_dead`. It also found that a node's task spun while its socket was full
and its own buffer happened to be empty. The buffer now takes a frame then.
