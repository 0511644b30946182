# A condition beside a `version` saw no later save

**Found by** the round's second check of the clients.

**How it showed.** `DELETE ?version=V` with `If-Match: V` destroyed V though the key had moved on. A batch's `from_match` passed likewise.

**Cause.** The store judges the selected version, as S3 and `restore` need.

**Fix.** The HTTP API refuses such a condition, as it does any header that it can't honour. A restore's own keeps its meaning.

**Cost.** A program that sent one gets 400.

**Tests.** `bad_requests_are_refused`.
