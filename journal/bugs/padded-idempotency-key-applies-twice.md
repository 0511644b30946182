# An idempotency key that ended with a space applied twice

**Found by** the round's opening check of clients.

**How it showed.** An append and its repeat from a new client both applied.

**Cause.** HTTP drops the spaces around a header's value, and a shared connection did not. A new client's first request is plain.

**Fix.** Both ends of a shared connection drop them, so it also holds beside a client or a node of 0.7.0.

**Cost.** None that shows.

**Tests.** `either_end_drops_the_padding_of_a_value`.
