# Raising folders can keep a real node out (open)

**How it shows.** A single node of 0.3.0 gets 0.4.0, and grows to three. That upgrade is not finished, and two nodes go back to 0.3.0. After a full stop and a start in 0.5.0,
the third is turned away. No answer is wrong, and no data is touched.

**The cause.** Release 0.3.0 drops a folder's lineage. Those folders are raised to the root, and the other keeps its steps. So they look like two histories.

**Why it stays.** They look exactly like a cluster of 0.3.0 and an old lone copy that has grown under 0.4.0. To give every raised folder the root would link those too, and lose writes.
Release 0.4.0 told them apart by its records of members, with about 130 lines. So the manual says to finish the upgrade to 0.4.0 if any node has ever run it.

**Test.** The case `raise-splits-lineages`, which is expected to fail.
