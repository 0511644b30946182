# Raising folders can keep a real node out

**How it shows.** A single node of 0.3.0 gets 0.4.0, and grows to three. That upgrade is not finished, and two nodes go back to 0.3.0. After a full stop and a start in 0.5.0,
the third is turned away. No answer is wrong, and no data is touched.

**The cause.** Release 0.3.0 drops a folder's lineage. Those folders are raised to the root, and the other keeps its steps. So they look like two histories.

**Why it stays.** They look exactly like a cluster of 0.3.0 and an old lone copy that has grown under 0.4.0. To give every raised folder the root would link those too, and lose writes.
Release 0.4.0 told them apart by its records of members, with about 130 lines. So the manual says to finish the upgrade to 0.4.0 if any node has ever run it.

**Closed with no change.** Raising formats 4 and 5 at a full stop adds no such history, since no release drops a lineage after 0.3.0. What is left is a refusal where two
histories can't be told from one. It touches no data, and the manual says how to avoid it and how to end it. Its case needed builds of two old releases, and is retired.

**Test.** `a_lone_copy_that_has_grown_links_with_no_real_node_even_one_that_has_asked_it_first` has the refusal.
