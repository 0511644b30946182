# What is left of a small save's cost

## The problem

With the guided build, our client's autosave took 0.59 of release 0.6.0's CPU (goal: 0.35), and a put of 8 KiB 0.73 (0.55). Three nodes took 50,000 and 73,000 a second (80,000 and 90,000).
One client's gets had fallen from 142,000 a second to 119,000. **The guided build's gets are back at 0.6.0's rate, but the plain build's are not, and the goals are still missed.** This entry says by what.

The profiles have call graphs. They are of a build with frame pointers and no link-time optimization across crates, on six cores of a very busy Xeon that has no counters of cycles. Trust their shares, and not their µs.
*Quiet* figures are of the guided build of `d9dba9e0`, on 32 EPYC cores, with 512 calls at a time. Each is **one run of 2 s**, and one build's runs differ by a tenth.

## From 0.59 to the trial's 0.18

The trial's autosave was a plain put of 2,100 bytes, with no check and no HTTP. This is one profile of real ones, 256 at a time. The last column scales its 476 µs to 0.59.

| Work, over three nodes | In the trial | µs | Of 0.6.0's |
|---|---|---|---|
| Folding tails, and checking and storing new texts | No | 56 | 0.07 |
| One list and one get for 20 saves. The lists are two thirds of that | No | 36 | 0.04 |
| Heads and handlers, with access, memory, dating and audit | No | 77 | 0.10 |
| Planning an edit, and adding it to a tail on each replica | No | 21 | 0.03 |
| Links, the courier, and waking the sockets' threads | Yes | 87 | 0.11 |
| The rest of the loops: applying 30, taking entries in 23, admitting 22, batches 22, and the requests' tasks | Yes | 166 | 0.20 |
| Writing, and the index | Yes | 33 | 0.04 |

**So 0.35 is what would be left if all that the trial left out were free.** The trial took half of that for the last three rows. It had 500 calls at a time on two pinned cores for each node, and the rig has 128.
That matters: on the quiet machine an autosave took 248 µs in the rig, and 168 to 179 with 512 at a time. We did not run the trial's build again to see whether it explains all.

By kind, the same 476 µs have 64 in the kernel, 42 in `memmove`, 34 in the allocator, 22 in the CBOR library, 11 in counting references to bytes, and 11 in page faults and giving pages back.
No caller of `memmove` has 1%. The largest copy a request's future, and a value for each patch of a fold. An event and an effect have 488 bytes, an item 320, and the largest futures 7 KB.
A function that does nothing at all has 0.15%, which we take for code that has left the caches.

## The limits

| Goal | Quiet | What it needs | What stands between |
|---|---|---|---|
| 90,000 puts a second | 73,600, with loops 88% busy | 33 µs of the three loops, were they never idle | They take 36, which allows 83,000 |
| 80,000 autosaves | 48,800 and 53,000, with loops 83 to 87% busy | 37 µs | They take 49 to 51, which allows 60,000. The client takes 100 µs, which would fill all eight of its threads |
| An autosave from any client, 0.7 | Not profiled | A ninth less | [Its codec](autosave-cpu.md) is near its least, and the rest is a put's |
| 8 KiB and 40 KB, 0.55 | 125 µs for 8 KiB | A quarter less | A bare replicated put takes [46 µs](cpu.md). In our profile the loops have 41%, the sockets' threads 39%, and the disk's and the index's 19%. None of our functions has over 2.5% |

An autosave's loops could hand their decoding of entries and their encoding of headers to other threads. That is 5% and 2% of them, and would add to the CPU in all. It was not built.
A third less needs [another design](autosave-cpu.md#the-roofline), or [several nodes on a machine](loop.md#several-loops).

## Many peers at a low rate

| On six cores | Saves a second | Ranges | µs a save: all; loops | Times that a thread is scheduled for a save: all; loops |
|---|---|---|---|---|
| 3 nodes, autosaves | 6,100 | 12 | 474; 193 | 1.2; 0.2 |
| 12 nodes, autosaves | 1,000 | 78 | 3,100; 1,390 | 17; 5 |
| 24 nodes, puts | 600 | 218 | 4,190; 1,880 | 35; 10 |

We expected work over all ranges or all peers to stand out, and it doesn't. With 24 nodes, ticks have 5 to 6% of the loops, and half of that goes by the range. Waiting and waking have 6%, and the courier 20%.
The rest is the same code as at full load, and three to six times as dear: a turn has one message, and begins with cold caches. That is why a loop is 68% busy at a low rate, and yet takes twice that rate.
These nodes had 20 to 27 replicas each. A hundred on each were not measured.

## What was kept

| Change | By itself |
|---|---|
| A call with no body counts as 32 KiB, so 64 open gets fill a shared connection, and not 512 | Quiet, with that limit for all calls: 149,800 gets a second for 124,300, at 61 µs for 58 |
| A turn visits only the feeds and links that have messages | With 23 peers, those two fell from 2.5% of the loops to 1.1%. The old cost grows with the peers |
| A get's state is kept out of every request's future | The front end's `memmove` fell from 1.9% of the nodes' CPU to 1.6% |
| A version's spelling is checked without printing it | From 0.3% of the nodes' CPU to 0.1%, and from 0.7% of the client's to 0.2% |
| A patch's numbers are read in one pass | From 0.4% to 0.2% |

The last four are shares of one profile each. **Together they don't show in the rig:** on the busy machine, four pairs read 0.98 to 1.10 of the build before, with that day's other changes, where one build read up to 1.07 of itself.

### The slower gets and edits

All of one client's gets went on the first connection to each node, and a node serves a connection on one thread. That stopped at about 41,000 gets a second, with loops 54% busy. Sixteen threads in the client changed nothing.
Puts gain nothing from more connections, since the loops are full first: 68,000 a second at 133 µs, for 73,600 at 125. So only calls with no body spread sooner.

In the release's own figures, three runs each beside 0.6.0's 146,000 gets a second, the guided build takes 147,000 and **the plain one 127,000**. What holds the plain one there is not traced.
Its gets took 79 µs, where those of the earlier run took 65 on another VM, so more connections may cost it more than the trial showed.

Edits are held by the loops too. They ran at 55,000 to 63,000 a second, with loops 84 to 92% busy, whatever the connections and the client's threads.
That is above autosaves, as their cost would have it. The figure of 33,000 was a quarter below its run's autosaves, on a VM whose host was busy, so it was probably chance.
In the release's figures, 0.6.0 and the plain build both take 44,000, and the guided one 53,000.

## What failed

| Trial | Outcome |
|---|---|
| jemalloc with larger slabs; with larger and longer-lived caches for each thread | The allocator's share fell from 7.1% to 6.1% and 5.8%, and that of page faults rose as much. Quiet: 171 and 170 µs for 168, in 20 to 28 MiB more |
| Both, and its heap in huge pages | 0.96 for autosaves and 0.89 for puts in the rig, where one build read 0.93 of itself. It takes 100 MiB more |
| Its own records in huge pages; giving pages back after 10 s | 0.93 and 0.94, and so within that noise |
| Our code in huge pages | 1.01 |
| The guided build with each function's cold blocks apart, and hot functions together | 0.94 to 0.99, in four pairs |
| The guided build with one unit of code, and full link-time optimization | It had not ended after 19 minutes, beside another that took 7. Not measured |
| One checksum for a tail's parts; writing an edit's line in place; comparing windows in line as the client looks for changes | No share moved. Taken out again |
| Shrinking events and effects | Not built. A message's call would go into a box in over a hundred places, for about 1% |
