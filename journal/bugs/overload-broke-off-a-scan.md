# A long overload broke off scans that had begun

**Found by** the test `six_hundred_clients_scan_large_texts`, run on a core that four busy loops shared.

**How it showed.** Two of 227 scans that had got 200 were broken off. The manual says that scans that have begun go on, and new ones get 429.

**Cause.** A later page waited out refusals for 20 s. Each refusal by the node that has the page costs it its place in that node's line, so a few were
unlucky for that long.

**Fix.** It waits out an overload for as long as that lasts. Only the lack of a majority still ends it after 20 s.

**Cost.** A scan whose client has left keeps its seat until it gets its next page.

**Test.** `a_scan_that_has_begun_outwaits_any_overload_but_not_a_lost_majority`.

**What the same test still shows.** On two cores that twenty busy loops share, new scans get 503. A node then answers its peers' pings later than
1.6 s, counts as down, and ends its scans. Reads can't be confirmed in time either. The likely cause is that the links between nodes share their threads
with hundreds of clients. Threads of their own have not been tried. Calling such a failure 429 was rejected: the node can't tell it from a lost majority.
