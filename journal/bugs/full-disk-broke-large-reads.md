# On a full disk, a large value went from under its reader

**Found by** the round's opening check of S3 and large values.

**How it showed.** A value was downloaded and deleted to make room. The download broke off halfway.

**Cause.** The reader's keep-alive got 507, which was only logged, while the collector works on a full disk by design.

**Fix.** Keep-alives are exempt, as the collector's own writes are. They are bounded by the requests under way and by the scans' permits, and they expire.
One for a long key would have needed a block, but they [no longer have names](keep-alive-kept-a-name.md).

**Cost.** None that was measured.

**Test.** `a_full_disk_takes_a_readers_keep_alive`.
