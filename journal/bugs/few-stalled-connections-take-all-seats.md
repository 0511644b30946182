# Twenty stalled connections took nearly all of a node's seats

**Found by** the round's opening check of access.

**How it showed.** Twenty shared connections with no key each asked 1,000 times for a page, and read nothing. Another tenant got 429 for 592 of 600 gets.

**Cause.** Each connection could take half of the free seats, and kept them while its answers waited for the socket.

**Fix.** A connection that has more seats than are free loses answers that have stood still for 2 s, until it has no more than that. So n such connections leave at least one seat in n + 1.

**Rejected.** Giving the seat up while an answer waits. The seat is what bounds that answer's memory: 16,000 connections could then keep 16 million.

**Cost.** While seats are short, a client that was paused with many calls open has to send some again.

**Tests.** `connections_that_go_on_reading_no_answers_keep_no_more_seats_than_others_get`.

**It first broke honest scans.** With no seat free, a connection lost even its only call after a pause of 2 s. The round's check of the fixes found that.
Each now keeps 16, so 256 stalled connections can take all seats: `a_connection_with_a_few_calls_loses_none_to_a_crowd`.
