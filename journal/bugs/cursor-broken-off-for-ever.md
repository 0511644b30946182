# A cursor's page was broken off on every retry, and never got 410

**Found by** a later check of the upgrade and of plain use. Release 0.3.0 has it too.

**How it showed.** A scan paused between pages while one node restarted. Its next page got 200 and was broken off, 31 times in 75 s. Each retry kept the scan alive.

**Cause.** The page began in a range that a live node kept, and went on into one whose snapshot was lost. Only the loss of a large value closed a scan.

**Fix.** `ScanGone` from any later batch, or from the look ahead for the cursor, closes it too. So the next retry gets 410.

**Cost.** A node that was only cut off for over 4 s ends such a scan for good, though it may come back with its snapshot. If the scan's own node is
the one that is down, the page is broken off up to 4 s later.

**Test.** `a_cursor_whose_page_was_broken_off_at_a_lost_range_gets_410`.
