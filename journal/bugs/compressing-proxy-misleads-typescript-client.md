# A proxy that compresses gave the TypeScript client wrong sizes and versions

**Found by** the round's opening review of the code.

**How it showed.** `head` gave 0 or 20 for 9,500 bytes. Caddy also added `-gzip` to the ETag, so a `save` after a `get` failed its condition.

**Cause.** `Content-Length` and `ETag` describe what is sent, and a proxy may change that.

**Fix.** A get's answer has `Oncekv-Version` and `Oncekv-Size`. The client prefers them.

**Cost.** About 60 bytes in each such answer.

**Tests.** In the table of situations: "a proxy compresses".
