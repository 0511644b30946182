# A slow clock leaves the TypeScript client's first write in doubt

**Found by** the round's check of the fixes to clients.

**How it showed.** The client's clock is ten minutes slow, and its only endpoint is restarting at its first put. That fails with `OutcomeUnknown`, though no node has applied it. The next put succeeds, and with release 0.7.0 so does the first.

**Cause.** `askTime` (`typescript/src/transport.ts`) asks each endpoint once, and the write goes on if none answers. It is then dated by the client's own clock, and no later attempt may have a later date.

**Fix.** It asks until a node answers, or the call's time is up.

**Tests.** "a slow clock stops no first write, though no node answers at first".
