# A proxy's maintenance page acknowledged writes

**Found by** the round's opening check of clients.

**How it showed.** nginx had `error_page 502 = /maintenance.html`, and the node was down. Puts and deletes succeeded, and gets gave the page.

**Cause.** The TypeScript client took any success. The Rust one looked for the cluster's name only once it knew one, and also believed our error codes from anybody.

**Fix.** A success counts only if it names the cluster. A refusal counts only if it does, or has another of our headers, or comes on a shared connection: a node that is starting has no name yet.
A gateway that drops our headers may drop the idempotency key too. So after such a success the Rust client repeats nothing there until the address has named the cluster, and the TypeScript one ends the write as unknown.

**Cost.** No client works through a proxy that drops `Oncekv-Cluster`. The manual already asked for it to be passed on.

**Tests.** In the table of situations: the maintenance page, and the rows about gateways.
