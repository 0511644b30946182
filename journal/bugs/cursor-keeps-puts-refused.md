# An open scan keeps puts refused on a disk that is under half full (open)

**Found by** a later check of the fixes to storage. Release 0.3.0 has it too.

**How it shows.** Three nodes of 128 MiB hold 54 MiB, mostly in the index. Clients overwrite keys while one reads on in a scan. After 2,500 puts every put gets 507,
until 61 s after the scan's last page. The manual says that the cursor gets 410 instead.

**The cause,** by reading. The scan keeps the tables that merges replace. Puts are refused once those leave less than the log's reserve, but snapshots give way only once
the index is short of room, which comes later. With no puts, the index never gets there.

**What to try.** No fix has been. Snapshots should give way whenever the tables that they keep are why puts are refused.

**Test.** The case `cursor-keeps-puts-refused` is expected to fail.
