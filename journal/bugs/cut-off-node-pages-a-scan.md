# A cut-off node served later pages of a scan

**Found by** the last check of the promises before release 0.3.0. The manual was then changed to allow it. The round's opening check of the
documents found that this narrowed the promise.

**How it showed.** A node that was cut off answered gets with 503, and a scan's next page with 200 and values that had been overwritten.

**Cause.** A later page reads only the scan's snapshot, and so asked nobody.

**Fix.** A later page makes a confirmed read in the range where it begins, and in each other range that it has keys of. Without a majority
it gets 503, and the cursor stays good. A stream waits 20 s for that, as it does for any page.

**Rejected.** Asking only whether peers seem to be up. That rests on a timeout, and in a large cluster says nothing of the page's ranges.

**Cost.** One more round trip for each page of about 2 MiB, or two if it crosses ranges. A scan waits while a range has no leader.

**Test.** The story `a_node_that_is_cut_off_gives_no_later_page_until_it_is_back`.
