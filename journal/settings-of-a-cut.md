# Rules and buckets belong to the cut

**The problem.** A copy's rows are staged and sealed, but its rules and buckets were written in place. The old invariant, "rules are no older than rows", took later rules for harmless. They aren't: a shorter expiry deletes a key that had been moved away,
and a policy publishes an object that had been deleted. Earlier rules do the same to later keys. Three cases on the real programs showed it, in both directions.

**The options.** They were compared by reasoning, and only the last was built. Nothing was timed.

| Option | Why not |
|---|---|
| Write only what both states allow before the seal, and the rest afterwards | A promotion in between has settings that the source never had, and the true ones are lost with the source |
| Put the new settings in the plan | A note has 1 MiB, and rules and buckets may have 7. Each process reads the plan 20 times a second |
| A new route that stages them in the node | It would wait for `finish-upgrade`, so copies would need both ways until then |
| Seal first, and then write the stored settings | The target may refuse them, as for too many buckets. After the seal, that would stop a promotion |
| Store the old settings, write the new, and then seal | Chosen. A refusal comes before the seal, and the plan needs one idea: which settings are *due* |

The stored settings are notes of the prefix with a zero byte added. So no listing of the plan carries them, and a node of release 0.7.0 stores them as it is.

**Policies act in a locked copy**, unlike rules. No order of rows and policy is safe for both a policy that opens and one that closes. So a policy that changes is taken off before the rows, and the new one is due after them.

**`--install-now`** gives rows of several states. The first idea was to install the latest settings with them, but that repeats the first bug for the rows that have not arrived. So each change is merged into the staged settings, and the more lenient side wins.

**A wrong guess.** The first version took the old settings back under the very version of the plan under which another process had written ahead. That process could then still seal, with the old settings in place. The simulator found it in 78 runs of two sites, as a promoted bucket that had lost its versioning. Now whoever writes due settings changes the plan first.

**What is left.** The two reads around a cut compare the rules' serial, but buckets have none. A policy that is changed and changed back between those reads goes unseen. That needs a mirror that stalls on both sides of its cut.
