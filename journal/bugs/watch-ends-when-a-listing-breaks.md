# `watch` ended when its first listing broke off

**Found by** the round's opening check of plain use.

**How it showed.** It exited after 24,000 to 49,000 of 150,000 keys, when a node died or its reader was slow.

**Cause.** The first scan was outside the retry loop, and did not read ahead.

**Fix.** A scan that breaks off goes on after its last key. The changes since a point from before it follow, and only then a point. Beginning again would give a slow reader the same keys for ever, and finding the deletes would need all printed keys in memory.

**Cost.** One more request before the first listing.

**Tests.** `a_watch_whose_every_long_scan_breaks_off_still_prints_all_keys_and_deletes`.
