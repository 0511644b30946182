# A client and a destroyed machine

**The problem.** With one of 120 machines destroyed, some puts took 12 s. A stopped process among five shows the same: 12.3 s
for a plain put, and 3.8 s with an idempotency key. A plain put could not be sent again, so it waited out the whole timeout. And
a failed node was avoided for only 2 s, after which requests went back to it.

| Option | Against |
|---|---|
| A shorter timeout | A slow link or a busy node would fail requests that were going to succeed |
| TCP keep-alives, or `TCP_USER_TIMEOUT` | A hung process's kernel still answers |
| An idempotency key on every write | The store keeps a record of each for five minutes, which made small puts 1.3 to 2 times as slow |
| **Probe a quiet node, beside another** | Nothing is learnt while the client knows only one node |

A node is now given up on after about 0.9 s, and avoided until it answers a probe. A write with an idempotency key goes
elsewhere. A plain one fails at once with `OutcomeUnknown`, as only its caller knows whether a second effect would matter;
`bench` sends it again, and allows for both. [Brief keys](brief-keys.md) have since let a plain write be sent again.

The slowest put was then 2.1 s. The rest was the cluster's: most of the dead node's ranges had a new leader only after 1.4
to 1.9 s. Once elections had been hurried too, the slowest puts of three runs took 1.4, 1.6 and 1.9 s.
