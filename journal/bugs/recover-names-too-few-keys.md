# `recover` dropped keys that a survivor had, and named none

**Found by** the round's opening check of recovery. In one script 478 keys went that `inspect` could name. In another, 1,500 went though a survivor had over 1,200 of them.

**Cause.** Only `inspect` read the keys of values whose rows were lost. And a stale, complete copy was preferred to a later, damaged one, which nobody then read.

**Fix.** Copies are merged whenever an incomplete one has the latest log, and a complete one then counts as intact for all its keys. `node/recovery/traces.rs` gathers what is left:
each survivor's keys with lost rows, or where nothing is merged, its rows that are later than the kept copy. Each that the result lacks is named.
Before format 6, only the keeper's own lost rows count.

**Tests.** The first three stories of `index_loss/traces.rs`, each seen to fail.

**Cost.** `recover` lists every survivor's keys of each range.
