# A test of the mirror waited for ever

**Found by** the round's opening runs of the suites. It hung one full run, and 7 of 160 runs by itself.

**How it showed.** `a_key_that_is_deleted_between_its_listing_and_its_read_is_deleted_in_that_same_pass` never ended, and nothing named it as failed.

**Cause.** It was the test's. Its relay deletes the key when it sees the mirror's read. The cluster's routes led to the relay, but the command's endpoint was
the node itself. A client asks for a route in the background, and sends the request to its endpoint meanwhile. So a read that came before the route went past the relay.

**Fix.** `Relay::with_cluster` makes the relay the endpoint too. That ends the same race in the 15 other tests that use it. The test's assertion is as it was, but
fails at once if the relay has seen nothing. It then passed 160 runs of 160.

`cargo xtask` now starts each test program itself, and ends it with the test's name once a test has run for 21 minutes. pytest has a limit of 15.
`cargo-nextest` does the same, but gives each test a process, and the crowds' tests take turns by a lock within one.

**Cost.** None to the product.
