# A stream of batches starved other writes, and slowed scans

Four clients sent batches across ranges to the same two keys.

| What | Why | Now |
|---|---|---|
| A put took up to 2 s | It was proposed behind a prepare that had yet to apply, was void, and came back a tick later | A leader knows the locks that its log is about to take, and proposes prepares last |
| A prefix delete got 504 | It waited for the open batches, and a new one had locked the key by then | Once it has waited a tick, the leader turns away prepares in its span. Doing so at once starved the batches instead |
| A scan of 80 keys took up to 1 s | The guess was that each batch left a deleted staged key and a deleted decision, both with names of their own | Staged keys are used again. An intent or a decision that no checkpoint has leaves no tombstone |

Such scans no longer get slower with time, but still take about 200 ms when they follow each other. The likely cause is that one which meets an intent needs a cut, and the next cut rests for 32 times as long as that held writes.
