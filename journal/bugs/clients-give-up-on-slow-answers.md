# Clients gave up on waits and uploads that were only slow

**Found by** the round's opening check of clients.

**How it showed.** Behind nginx, a quiet wait for changes failed. In Node.js, one of over five minutes did. And of six photos on a link of 2 Mbit/s, the TypeScript client stored at most one.

**Cause.** nginx holds a head back until a body comes, and the patience for a head left the wait out. `fetch` ends a body that is silent for 300 s. And it doesn't show that an upload moves, so every attempt had a fixed time.

**Fix.** The patience includes the wait, and streamed answers have `X-Accel-Buffering: no`. The TypeScript client waits in rounds of 50 s. An upload's last attempt gets the time that all open uploads would need at 25 KB a second.

**Cost.** An upload to a dead node can take that long to fail. Its `signal` ends it sooner.

**Tests.** In the table of situations: "a proxy holds the head back". Also `a long wait for changes is made in rounds`, and `an upload's last attempt is given the time that a slow link takes`.
