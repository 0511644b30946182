# A listing of versions skipped one that was there all the while

**Found by** the round's opening check of versions, listings and readers, in release 0.5.0.

**How it showed.** 3 of 231 listings left out the older of two versions, if the newer was deleted while the second page was made.

**Cause.** The page found its marker with one read, and listed with another. In between, the older version became current, and so moved before that place.

**Fix.** The marker is looked up again afterwards, and the page is made again if it has moved. Finding it within the page's own scan would read up to 10,000 versions for each page.

**Cost.** One more read for a page that has a version's marker.

**Test.** `a_version_is_listed_though_the_one_before_it_is_deleted_between_two_calls_of_its_page`.
