# One large read on a slow disk counted as a stall

**Found by** the round's check of [the fix for hung reads](hung-reads-fail-gets-for-good.md), which had brought it. No release has it.

**How it showed.** On disks capped at 4 MiB/s, one get of 15 MiB made all three nodes report a stall. At 2 MiB/s `verify` never ended, since each stall began its check anew, and small puts got 504.

**Cause.** A read was allowed 3 s whatever its size, and shows no progress until it ends.

**Fix.** The oldest read also gets the time of its own bytes at 1 MB/s, up to 17 s.

**Cost.** A hang that begins with such a read takes that much longer to notice.

**Test.** `one_large_read_may_take_as_long_as_a_slow_disk_needs`. On real nodes with capped disks, `verify` now ends with no stall.
