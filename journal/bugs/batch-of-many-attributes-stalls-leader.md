# A batch of values with thousands of attributes held up its leader

**Found by** the fix of [that batch's memory](memory-charged-by-the-wire.md), which left it open.

**How it showed.** A batch that copied 1,000 values, each with 4,000 short attributes, stopped its leader for seconds, and got 429 or 504.

**Cause.** Attributes were a map of strings. Each lookup or clone of such an item made 4,000 allocations, and a copy takes several of both.

**Fix.** Within a node, attributes are their encoded bytes, in one shared buffer. The clients keep the map, as a type of their own. That deletes
the limit of 100,000 attributes in a batch, and the index's second form for records with many. The case's batch takes 0.8 s.

**What failed.** The earlier fix kept such records encoded in the index alone. That saved the memory, and added a decode to each lookup.

**Cost.** Finding an attribute is a walk over the others, and changing one writes them all anew. No stored or sent byte changes.

**Tests.** `limit_pairs.rs` in the command's `cluster` tests. `attributes_have_the_bytes_of_the_map_that_earlier_releases_stored` pins the encoding.
