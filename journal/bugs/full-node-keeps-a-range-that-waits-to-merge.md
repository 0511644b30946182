# A full node kept a small range, whose puts got 507 for minutes

**Found by** the round's case `stand-in-pins-a-full-node`, which failed one run in four.

**How it showed.** n1 came back with a full disk, and all but one of its replicas moved away. That one had 2 MB, and its puts still got 507 after 40 s.

**Cause.** The range was small and cold, so placement had paired it with a neighbour, to merge them. Balance moves no range that is in a pair. The neighbour had to move to n1 first,
which takes nothing. A pair lasts for a minute, and was then often made again at once. In the model it took from one minute to over ten.

**A wrong guess.** That the machine's load had only made the case slow.

**Fix.** A full node sheds a range whether or not it is in a pair. The neighbour then follows it to its new nodes.

**Test.** `a_full_node_sheds_ranges_that_wait_to_merge`.
