# A Python program hung at a fork, or at its exit

**Found by** the round's opening check of access keys, input and the clients.

**How it showed.** 7 of 30 forked workers hung in their first get. An exit handler waited for ever for puts that were stored. In run 447, a worker could not resolve `localhost`.

**Cause.** Our threads entered Python to deliver answers. They held PyO3's lazy cells while they waited for the interpreter, and had to drop answers once the exit had begun. `getaddrinfo` held a lock of glibc at the fork.

**Fix.** Answers go to the event loop through a socket, and are converted there. The import converts one of everything, which fills the cells. A fork waits for the lookups under way.

**Cost.** A fork may wait for a slow name server. The package needs Unix.

**Tests.** `test_calls_end_that_are_under_way_at_an_exit_or_a_fork`, and `no_name_is_looked_up_while_lookups_are_paused`.
