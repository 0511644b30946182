# `verify` failed after an upgrade from before 0.4.0

**How it showed.** A cluster of 0.1.0 or 0.3.0 was killed under load, raised, and taken to format 5 at once. `verify` said that replicas disagreed. It was in no release.

**The cause.** In format 5 it compares receipts too. Those releases kept no origin in a receipt, and this one adds it as it replays the same entry. So replicas differed until the receipts had expired.

**The fix.** The digest leaves the origin out. Only a forced recovery reads it.

**Tests.** The four of `cargo xtask releases` that carry on with old folders.
