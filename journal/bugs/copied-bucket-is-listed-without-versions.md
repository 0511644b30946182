# Just after `mirror --once`, a node listed a copied bucket without its versions

**Found by** the simulator's two sites, seed 1452.

**How it showed.** The target had all rows, but one node's S3 listing gave only current objects, with `null` ids.

**Cause,** by reading. A node looks at a bucket's rules only if its own copy of the bucket's record says that there are any. The mirror replaced the records, and went on before the nodes had read them.

**Fix.** Replacing them waits for all nodes, for as long as a change of rules does.

**Test.** None of its own. `sixteen_seeds_of_two_sites_pass_and_end_in_every_way` showed it once, but other changes hid it before the fix.
