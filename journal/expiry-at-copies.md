# Expiry at a mirror's target and at a standby

## The problem

Both expire copied values by their own copy of the rules, which may be out of date. So each is a second writer. The alternative is a copy that expires nothing until it takes over.

## What it can lose

All of these begin with a life that was lengthened at the source, and has run out at the copy before that arrived.

| Then | Outcome |
|---|---|
| The mirror goes on | It copies the values again. Its lag and `--once` wait for that |
| The standby gets its next backup | Each restore fails until the whole chain has brought the values back. Versions that can't be put back are counted, and fail it too |
| The source is lost | The change of the rule is lost, as any write within the lag is. A copy that had waited would expire the same values by the same old rule as it took over |
| The mirror goes on, and the life was that of kept versions | They stay at the source alone, since a mirror copies no kept versions. It [counts them as conflicts](bugs/target-erases-versions-by-an-old-rule.md) |

## The choice

The copies go on expiring. Waiting would save data only in the last row, or for an admin who mends a rule between losing the source and taking over. But a standby has no step of taking over,
so a cluster that was rebuilt from a backup would serve expired values until somebody thought of one. So would a target whose mirror has stopped.
