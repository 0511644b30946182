# What became of a write whose leader can't say

**The problem.** A node forwards a write, and the leader dies or its disk stalls. Only a working replica on the forwarding node could tell what became of the attempt. In a large cluster
there is seldom one, so about 1.4 s of a dead node's saves got 504, and those of a stalled leader waited 8 s for it. Seed 55619 showed the second.

| Option | Verdict |
|---|---|
| A stalled leader that resigns answers 504 at once | It passes the seed. But a save that a stall of 2 to 8 s only delayed would then fail |
| Give every write an idempotency key | A receipt is a row in three indexes for over five minutes, for a case that comes once a day |
| Search the log that is kept in memory | It has commands, not outcomes, and is trimmed by size |
| The member watches for the attempt, and answers once it knows | A range has one watcher for each attempt, and on the old leader that is taken |
| **Every replica remembers its latest outcomes, and is asked each tick** | Chosen. A hash table cost a cache miss for each entry, so they go in a list of at most 5 MB, which is indexed only when someone asks |

**Why "void" is safe.** The asker then makes another attempt, so a wrong "void" applies a write twice. A member says it only if all of these hold:

- It has applied an entry of a later term.
- It has applied every entry that could be the attempt: all of that term, or all since an entry that the asker had applied before the attempt. A restart or a copy begins that record anew. So does
  a loss of rows, since an entry may then end otherwise than on the other replicas.
- It has forgotten no attempt of the asker's run with that serial or a higher one. Keeping outcomes "for 10 s" would have made the answer depend on two clocks.

**What is left.** If both other members began their records in the dead leader's term, as after a restart, a forwarder with no replica can't prove an attempt void, and answers 504.
