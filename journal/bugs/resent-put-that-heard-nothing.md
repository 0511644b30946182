# pyarrow's put applies twice if its `100 Continue` is lost (open)

**Found by** a later check of the fixes to S3's retries. Release 0.3.0 does not have it.

**How it shows.** With `AWS_REQUEST_CHECKSUM_CALCULATION=when_required`, the way back fails before `100 Continue` arrives. libcurl sends the body anyway,
the connection breaks, and it sends `attempt=1` again. That undoes a later put.

**The cause.** `is_continued` takes a `100 Continue` that was sent for one that arrived, and so exempts the put from the check for resends.

**What to try.** Drop the exemption, at the price of one more small write for each such put.

**Test.** None of its own. A first try at one did not work, and was left out.
