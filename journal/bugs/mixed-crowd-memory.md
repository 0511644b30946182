# Several crowds at once take a node past 512 MiB

## Who found it

It was known from the sum of the limits. The round's opening check of guards and stress scripted it.

## How it showed

With 3,320 clients of one node, which save small values, drafts and texts of 12 MB, and read and edit those, a node held 507 to
740 MiB.

## The cause

It is not known in full. The two nodes that had no clients reached 553 MiB too, so much of it lies behind the front ends.

## The fix

There is none yet.

## Fixes that failed, and wrong guesses

The idea was to shrink the budget for bodies when the kernel's count runs high, as the bases do. With `limits.memory` at 64 MiB
and the bases at 32 MiB from the start, the peak was still 510 MiB, so that was not built. Without the edits it was 504, and
without the 3,000 small writers 513. These are single runs of a development build, on four busy cores. A heap profile of a node
with no clients is the next step.

## What it cost

Nothing.

## Which test shows it

The case `mixed-crowd-memory`, which fails in most runs.
