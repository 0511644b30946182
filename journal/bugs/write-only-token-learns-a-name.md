# A write-only token learns keys' names from a prefix delete

**Found by** the round's first check of clients.

**How it showed.** A delete that took over a second answered with a cursor. That is plain Base64 of the next key's name, and that key was still there. The token gets 403 for a scan.

**Cause.** `delete_prefix` in `http/src/delete_prefix.rs` gives `cursor::seal` of the key, which adds only a checksum.

**Open.** `cases/write-only-token-learns-a-name.py` shows it.
