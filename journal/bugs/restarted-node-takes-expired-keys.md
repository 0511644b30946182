# A node that started with a wrong clock took expired keys

**Found by** the round's opening check of access.

**How it showed.** For a moment after a start with a slow clock, expired keys, tokens and links worked. With a fast clock, live ones got 401, and a token made for an hour lasted three. With another of three nodes down, that did not end.

**Cause.** A node corrects its time only once it has read most clocks, and its front ends could not tell a corrected time from a guess.

**Fix.** The node gives them `Clocks`: its guess, and the earliest and latest that the time may be. A question that these answer differently gets 503. A node that has read no other clock waits a second for one, unless it is a range's majority by itself.

The 15 minutes that a signature in a header may be off still go by the node's guess. To doubt those too would refuse every S3 request while one node is down and another's clock is wrong.

**Cost.** In that state no token is made, and keys and tokens that end between the two times get 503.

**Tests.** `only_what_depends_on_which_clock_is_right_is_refused_while_they_disagree`, and `a_link_that_only_one_of_two_clocks_calls_expired_is_neither_served_nor_called_so`.
