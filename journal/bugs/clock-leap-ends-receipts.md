# A leap of one node's boot clock ended receipts early

**Found by** the second check of the core.

**How it showed.** One node's `CLOCK_BOOTTIME` leapt six minutes. A repeat of an append, a minute after its first attempt, applied again.

**Cause.** A leader began a round of ageing once that clock showed 335 s since the last, and so removed what had been marked a moment before.

**Fix.** Of the time between two ticks, only half a second counts towards the next round. A leap and a pause look the same, and both now
only make receipts last longer.

**The same mistake elsewhere.** None was found. That clock also ends leases of access keys, idle scans, and changes that wait, and makes an absence
count as long. A leap makes each of those stricter. The wait of a revocation goes by the runtime's clock, and silence is counted in ticks.

**Cost.** Receipts stay longer by as long as their leader was paused.

**Test.** `leaps_of_a_leader_s_clock_end_no_receipt`.
