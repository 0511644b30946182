# A stream of batches starved other writes, and slowed scans

Four clients sent batches across ranges to the same two keys.

| What | Why | Now |
|---|---|---|
| A put took up to 2 s | It was proposed behind a prepare that had yet to apply, was void, and came back a tick later | A leader knows the locks that its log is about to take, and proposes prepares last |
| A prefix delete got 504 | It waited for the open batches, and a new one had locked the key by then | While it waits, the leader turns away prepares in its span |
| A scan of 80 keys took up to 1 s | Each batch left a deleted staged key and a deleted decision, both with names of their own | Staged keys are used again. An intent or a decision that no checkpoint has leaves no tombstone |
