# A write that had applied was called refused

**Found by** the round's opening check of clients.

**How it showed.** Chromium sent a save again by itself, and the token had expired in between. The call threw `Refused`. From reading: so could a write that a proxy repeats, if that adds no header.

**Cause.** A 401 was taken to hold for every copy of an attempt, though it depends on when one arrives. And the Rust client knew of a proxy only by a node's word.

**Fix.** A 401 leaves a write in doubt in a browser or behind a proxy, unless that token had been refused before the attempt left. The Rust client also counts an address as a proxy's if a connection there could not be shared.

**Left.** A proxy that adds no header and repeats a write can't be known with `plain_http`. A client's very first request was [fixed later](first-write-behind-a-silent-proxy.md).

**Cost.** A write that meets a token's expiry ends as unknown, with the refusal as its cause. Later ones are refused as before.

**Tests.** In the table of situations: the rows in which it is sent twice.
