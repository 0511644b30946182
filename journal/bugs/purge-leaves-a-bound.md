# A range's bound keeps the beginning of a deleted key's name

**Found by** [the fix](purge-said-ok-beside-bounds.md) that made `purge` report such bounds. It is still open.

**How it shows.** A range has split between `ada` and `zoe`, and `zoe` is deleted. `purge` waits 45 s, and fails for the bound `z`. It never says OK while one is left.

**Cause.** Only a merge removes a bound, and two ranges merge only if both are cold and together small.

**A fix that failed.** Placement merged an empty range with a cold neighbour of any size. Its own tests passed, and the case did not: the neighbour counted as cold only
after 71 s, so it took a second purge. The rule also made every cold range a candidate in each report, and it can't touch the common bound, which has live keys on both
sides. It was not kept.

**What a fix needs.** The bound must move to a live key. That is a split of the upper range at its first live key, a move of the empty part to the lower range's nodes, and a merge that
heeds neither size nor load, all on a purge's order. Nothing rules that out. It is a new kind of order between nodes and a new task for placement, which must also keep splits for load from undoing it.

**Test.** The case `purge-leaves-a-bound`, which is expected to fail.
