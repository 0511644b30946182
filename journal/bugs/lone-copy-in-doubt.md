# An old lone copy that can't be proved old stops the real nodes

**Found by** the check of [the rule that a folder is written off only on proof](real-node-written-off.md). That rule caused all three.

**How it showed.** A cluster of one grew to three under 0.3.0, and was upgraded. n1's disk came back as a copy from when it was alone, and the others
didn't reach it in its first 2 s. No data was destroyed.

1. n2 and n3, restarted 5 s apart, each exited, saying that their data belonged to another cluster.
2. An empty node joined through the copy. The copy then linked with n2 and n3, and all three were written off as two histories.
3. A copy from just after `recover` linked at once, with the same end.

**Causes.** The copy turned callers away as "another cluster", which a starting node takes as proof that it is the stranger. It shares its lineage with any
joiner, and a shared lineage agrees with an empty one. And a recovered folder can't tell nodes that were lost before the recovery from those that joined later.

**Fix, for the first.** A lone node turns such a caller away as "not ready", so the caller goes on with the others.

**Still open: the second and third.** No fix has been tried. Giving an upgraded cluster a lineage at `finish-upgrade` should let it prove the copy old in both.
Undoing the rule would be worse: a real node was then written off, and told to erase itself. Release 0.3.0 loses the keys in both.

**Cost.** A former node that calls a lone one waits, where it exited.

**Test.** `a_node_that_serves_alone_is_written_off_only_on_proof`. The cases `joiner-lets-lone-copy-in` and `recovered-lone-copy-displaces-real-range` show the rest.
