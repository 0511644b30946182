# A scan that had begun was refused behind new ones

**Found by** the story `scans_that_have_begun_finish_while_new_ones_swamp_the_disks`, once an unrelated write had shifted its timing. Before that it failed at seed 18.

**Cause.** Such a scan is next in line, but had the same 2 s as a new one. On a slow disk, the reads that already had the share could take longer.

**Fix.** It waits for 4 s, which still fits the page's 8 s. Sixty seeds of the story pass.

**Cost.** Its 429 comes 2 s later.
