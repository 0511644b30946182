# Running one earlier format

**The problem.** Release 0.6.0 ran in formats 4, 5 and 6. That took five whole files and 143 checks in 85 others, and the simulator and the fault tests made allowances for
what format 4 could not promise. One of those hid more than it meant to: any two refusals of a retried S3 call counted as the same while an upgrade was unfinished, from any format.

## The options

| Option | Why, or why not |
|---|---|
| Keep both, and add format 7 | Each new rule would be written for four formats |
| Refuse folders before format 6, and send users to 0.6.0 | Stored data must open in every later release |
| Raise in steps, running each format for a moment | That keeps all the code |
| **Run 6 and 7, and raise the rest to 6 at a full stop** | Chosen. [Formats 1 to 3](one-earlier-release.md) were raised so already. It removed about 2,200 lines, tests included |

## What a raise skips

`finish-upgrade` only ever raised two numbers, so a full stop can do the same. But three things had leant on the old format being *seen*.

1. **A folder that was replaced before format 5 was known by its format.** Nothing was retired then, so such a folder was let in only if it was on record. Once it raises itself, it looks
   like any other. So the raise leaves a file, `raised`, which the greeting reports, and which goes when placement has answered the node. A field of the identity would do too, but a
   rollback to 0.6.0 would drop it. A record from before format 4 names no folder, so it admits any.
2. **The first start after format 2 passes over nodes that were forgotten with no mark.** That start used to be in format 4, where rebooted replicas ask only their fellows. In format 6 they ask every
   node, and waited for the forgotten one. A story showed it. They now pass over the same nodes.
3. **The collector walked all large values again and again for ten minutes after format 4,** since a leader that had yet to hear of the upgrade left no flags. No such leader is left after a full stop,
   only its entries. The one further walk after ten minutes covers those.

Of the dates of format 4, one number is left: the latest that its entries have deleted. A range's first stamped entry takes it over. The table by key served only a leader that dated puts itself.

**What it costs.** Format 4 made a conditional S3 write in rounds, each with a receipt. A repeat across the stop now meets only the first receipt, so it is never applied again, but may be refused though it was applied.

## How it is checked

The simulator can no longer make a range with no stamps, or one that ends just after a key. So the real releases made them, once: `crates/cli/tests/formats/cluster-N.tar.gz` has three folders of each, killed under
load. That also replaced five builds of old releases in CI. The tests were seen to fail with three planted mistakes: an old edit that is not applied, a mark that is not heeded,
and a purge that trusts unmarked bases. The first passed until each client had a key that only appends change. A fourth still passes: it needs a range that was frozen for a merge as
format 4 stopped, which no sample has. So nothing tests `time_of_absorption` now.

The samples of single nodes turned out to have between 6 and 106 writes left to apply, as a checkpoint may come at any time. So what only a log can hold is written last, in the samples of clusters.

The made-up next release went too. It showed that a release can be upgraded *from*, at the price of a second build of nearly everything. The upgrade from the real 0.6.0 runs the same code.
