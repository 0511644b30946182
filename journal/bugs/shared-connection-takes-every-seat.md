# One shared connection could take all of a node's seats

**Found by** a tester, before any release.

**Cause.** Each call holds a seat until its answer has been sent, and only the client limited the calls on a connection. One that sent requests and read no answers held all 4,096, with no key.

**Fix.** A node ends a connection with over 1,024 open calls, and gives none more seats than it leaves free.

**Test.** `connections_that_read_no_answers_leave_seats_for_others`.
