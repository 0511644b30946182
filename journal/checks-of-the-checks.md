# Planted bugs, changed tests and earlier cases, before 0.8.0

All of this ran on four busy cores, on builds from the middle of the work on 0.8.0.

## Planted bugs

**The problem.** Each of the 92 needs a build of its own, so the table had never been run whole.

**What we did.** A throwaway script copied the body of each function that a bug changes, planted the bug in the copy, and chose between the two by a variable of the environment. One build then had all 92.
Seeds were tried for 45 s, which was about 30 of them, then the stories of the bug's subject, and then more seeds for up to 250 s. Whatever failed was run again without the bug.

| Caught by | Bugs |
|---|---|
| A seed | 67 |
| A story or a unit test, before any seed | 14 |
| Nothing, in that time | 11 |

The last are `checkpoint-forgets-annex`, `flush-past-a-guard`, `merge-by-the-clock`, `overlook-small-leaps`, `take-a-change-from-before-a-pause`, `trust-a-sole-voter`, `trust-a-torn-batch`, `trust-open-handles`, `verify-cached-index`, `verify-only-values` and
`verify-without-checkpoint`. Seeds caught all of them [before 0.4.0](simulator.md#planted-bugs), some only after hundreds. But the four about `verify` and handles then took under 80, so those checks may have become weaker. None has been given a test.

## Tests that were changed without review

| Change | Verdict |
|---|---|
| The stand-ins' placement test | Stricter: three votes within 8 s, where it allowed 20 |
| A narrower disaster run, and twelve scenarios only with drives | Both had been undone before 0.7.0 |
| Refills may write 150%, not 120% | That is the goal. They write 131%, so the test would miss a rise of a seventh |
| The room story deletes five keys | Sound. They go after its checks, so that the cluster can end healthy |
| `counts.py` leaves out `Samples::top` | Sound, as that goes by the clock. Its cost for each request, the sampling, still counts |
| `short_stalls_move_hardly_any_replica` allows four moves, not two | Sound, but close to its noise. The same cluster makes six moves with no stall, and three with them. In 18 pairs of runs there were 34 moves without stalls and 29 with, and 0 to 7 in a run |

## Earlier cases

Of 299 cases of earlier bugs, 297 passed. Left out were those that need an old release or one of our clients, and those that judge memory or speed.
`held-retry-of-boto3-applies-twice` is [outdated](last-checks.md#cases). `restarts-then-silent-death-fail-saves` never gets through its set-up, as on 0.7.0: the range gets another leader as its followers restart. Why was not traced.
