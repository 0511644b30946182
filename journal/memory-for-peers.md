# Memory that a request makes other nodes hold

**The problem.** The front ends' budget counted only bodies, and only on the node that a client reached. Listings ignored their
room, nothing bounded what a replica read and decoded for its peers, and answers queued for each peer up to 128 MiB, past which
they were dropped without a word. 4,096 idle connections shut everybody else out.

These are the highest peaks of any node, in debug builds, with the nodes and their clients on four busy cores. The runs on up to
nine nodes are the tests in `crates/cli/tests/crowds/overload.rs`.

| Crowd | Before | After |
|---|---|---|
| 3,000 clients of `ListObjectsV2` | 3,575 MiB; another client's get failed | 338 MiB |
| 2,000 clients list keys with 1 KB of attributes | 2,881 MiB; 2,363 answers were 503 | 315 MiB |
| 240 clients get one text of 16 MiB, through 24 nodes | 794 MiB | 216 MiB |
| 240 clients put it, through 24 nodes | 718 MiB; other clients' puts got 429 | 391 MiB |
| 600 clients scan 20 texts of 2 MB | 227 answers were 503 | None; 249 MiB |

## Where to count

| Option | Against |
|---|---|
| Charge peers' calls to the front ends' budget, as they arrive | Only the caller's guess is known there, 512 KiB for any get. Two nodes that each wait for the other would share one pool |
| Tie a lease to the value's bytes | It would end on another thread, at a time that the simulator can't replay |
| **Count in the node's loop, where sizes are known, until the host says that the answer has left** | One more event for each answer of 32 KiB or more |

A get by the node's own client takes nothing here, since its front end has counted it. Each kind of work has a fixed share:
small gets, large gets, pages put together for a peer, listings, scanned values and forwarded puts. With one pool, pages that
wait for each other's disks could fill it on both nodes.

An S3 listing must be whole, so one that outgrows its guess is read again with enough room, as a large value is.

**Wrong guesses.** The scans' 503s were put down to dropped messages. But a read could wait 5 s for its guess, and 5 s again for
its true size, which alone is over its deadline. It now keeps its place in line, and has 5 s in all. And refusing a forwarded put at once
halved the puts that got through (264 against 496), as the forwarders sent more to be refused; so the refusal now comes after
0.5 s, and the forwarder tries again while the put has time. That gave 326, still a third fewer than with no bound, and a peak of
407 MiB on nine nodes.

Small puts and gets pay nothing that shows: in four pairs of runs of 8 KB values, 31 to 51 CPU-seconds for each GB, against 38 to 57 before.

## Connections

An idle connection has no buffers, and a busy one up to 136 KiB. So they have a limit each, 16,384 and 4,096. Closing idle
connections at 4,096 would not have served 10,240 writers: none of theirs is idle for long, and a put that meets the close has
an unknown outcome. They now wait for a seat, with at most 64 bytes read. On three nodes, 75,000 puts of 8 KB from 10,240 writers
had no failure, and the nodes peaked at 447 MiB.

## A stop behind a balancer

HAProxy by default needs three failed checks, 2 s apart. A fixed delay would slow every stop, also where there is no balancer,
and a setting would leave the default wrong. So a node serves on for 7 s only while `/readyz` is being checked. A rolling
restart failed 24 of 9,474 requests before, and none of 25,602 after.

The balancer's third failure comes 6 s after its last check that passed, wherever the stop falls between two. So the node now serves until 6.5 s after that check.
Six stops behind HAProxy took 6.6 to 7.4 s, and none of 22,372 requests failed. With no balancer a stop took 0.9 s.
