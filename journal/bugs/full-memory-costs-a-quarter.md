# A node whose bases filled its memory lost a quarter of its processor time

**Found by** a profile on [separate machines](../zone-cut.md), with 160,000 open drafts. One node had 60,000 page faults and 18,000 TLB shootdowns a second.
`madvise` took 15% of its time, and a fifth of its loop's. Faults took 8% more.

**Cause.** The bases grew until the process had 440 MiB, and above 440 MiB the allocator returned each page as it was freed. So any load with enough drafts
turned that on for good. A virtual machine pays most, since each return waits for every core, stolen ones too.

**Fix.** The bases fill up to 420 MiB. Above 440, the thread that watches the memory returns the free pages, at most every 20 ms. Only above 460 does each go at once.

**Not kept.** jemalloc's background thread would take the ordinary returns off the working threads too. Those are 1.5% of a node's time.

**Test.** `a_steady_load_that_fills_the_memory_is_not_short_and_keeps_its_free_pages`.
