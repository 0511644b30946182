# A node that has lost its list of files starts slowly (open)

**Found by** the work on salvage while the store runs, which left it.

**How it shows.** The node stays down for 1.5 s for each million keys on four cores. It loses nothing, and its peers serve meanwhile.

**Cause.** A file's row has the sum of its live extents, so a lost one takes a walk of its part of the list. A `Mender` needs right accounts, and so such a loss takes a `Rebuild` as the store opens.

**Why it is open.** No fix was built. The store would have to run with files whose live bytes it doesn't know, and admit puts by a guess at its room. That is a change of design, for an outage of one node.

**Test.** `a_store_that_has_lost_its_list_of_files_opens_without_reading_the_other_lists` is expected to fail.
