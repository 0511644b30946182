# Clients hung on work that something else had to run

**Found by** the round's opening check of clients.

**How it showed.** Four ways. In Node.js, a get from a node that fell silent in its answer never ended. A Python put in a signal's handler waited for ever behind the save that it had interrupted. So did a Rust call whose connection belonged to a runtime that rested. And `oncekv get` into a slow pipe was broken off.

**Cause.** Each wait relied on another party. Node.js loses a signal at a garbage collection if `redirect` is `error`. Only the interrupted save could free its key's line. Only a connection's own task counted its silence. And the command blocked the thread that keeps a download moving.

**Fix.** Each read races its own signal. A hurried write waits 100 ms for each one ahead, and then passes. Each call has a timer, which sees whether the connection's task runs. The command writes on another thread.

**Cost.** One more timer for each call on a shared connection.

**Tests.** `a signal ends a read of an answer, though fetch has lost track of it`, `a_write_passes_a_save_that_is_not_being_polled` and `a_call_ends_though_its_connection_is_on_a_runtime_that_rests`.
