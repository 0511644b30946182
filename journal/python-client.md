# The Python client is a binding

Only Rust programs had routes, safe retries and `save`. The rules for when a write may be sent again have had several bugs, and a second copy would have them anew.

| Question | Options | Chosen, and why |
|---|---|---|
| The client | Pure Python; a binding | A binding. Pure Python installs anywhere, but needs the retries and the diff written twice more, for threads and for asyncio. One wheel serves every Python from 3.11 |
| Plain and `async` | Two classes by hand; one that runs an event loop inside | Each request is one function, and two typed wrappers wait for it |
| The bridge to asyncio | `pyo3-async-runtimes`; a callback | A callback. That library keeps one runtime for good, whose threads a forked worker lacks |
| Forks | Refuse; start afresh | A child makes its own runtime and client, and leaks its parent's. Dropping those would take the parent's sockets off the `epoll` that both share |
| Scans | An entry for each call; pages | Pages of 500. One that is cancelled loses its entries, so the scan then refuses to go on |
