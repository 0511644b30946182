# Our clients send only what has changed

## The problem

An autosave changes about 330 bytes of 40 KB, and every client sent all of it. On 48 machines a client sent 200 MB/s so that 8 could be stored, and [fell behind](where-the-time-goes.md) once it lost a little CPU.
`PATCH` was there, but it needs a condition, and a program that keeps the last value and its version. The goals, for a plain `put`: 0.35 of the nodes' CPU, 0.65 with the client's, under 3 KB sent, and 80,000 saves a second.

## Edits, or the stored form

Both were built. The commit "Try sending a save as its stored delta" has the second, behind `ONCEKV_TRIAL_DELTAS`, and the next takes it out.

Three nodes and the client shared 32 quiet cores, with folders in memory, 512 workers, 20,000 open drafts of public text, and one list and one get for 20 saves. The build had no link-time optimization and no profile.
Each row is one run of 4 s. The nodes' µs are for all three. Bytes written are for each replica.

| The client sends | Bases at the client | Operations a second | Nodes, µs | Client, µs | Bytes sent | Bytes written |
|---|---|---|---|---|---|---|
| Release 0.6.0: the value | | 35,400 | 386 | 121 | 40,000 | 2,480 |
| The value, to this build | | 32,500 | 382 | 127 | 40,500 | 2,520 |
| **Edits** | All, as they are | 37,000 | **236** | **118** | **1,780** | **1,660** |
| | All, compressed: the default 256 MiB | 37,100 | 239 | 167 | 1,850 | 1,670 |
| | Room for half, compressed | 25,000 | 334 | 210 | 2,980 | 1,790 |
| | None | 33,100 | 353 | 198 | 9,480 | 2,570 |
| The stored delta | All | 38,100 | 240 | 134 | 2,450 | 2,990 |
| | Room for half | 37,300 | 241 | 143 | 3,290 | 3,610 |
| | None | 32,800 | 291 | 202 | 9,520 | 9,950 |

The host took cores away during the fifth row, so its rate and times are a third too poor. Room for half holds more than half of the bases in use, since small drafts are many.
A lone save took 1.03 ms at the median, for 1.27.

**We kept edits.** With all bases the two cost the nodes the same, and edits write little over half as much. A stored delta has two further faults:

- The client must know the *stored* base, which a get doesn't give it. So each session's first save is a new base.
- A node that gets a compressed value must not make a delta of it, or the client's base is never the stored one. So a client with no bases writes four times as much. That is also why the trial's nodes look cheap there.

The trial that led here took 0.18, as plain puts of 2 KB with no check, no gets and no lists. Checking a delta costs as much as the folds of edits do.

## How edits stay a put

| Question | Answer | Not chosen |
|---|---|---|
| What is stored? | The patch joins the key's [tail](edits.md), unread. It is folded if the tail is full, or the attributes change | Rebuilding each value on the leader: a whole save's cost, less its network |
| What if the base is stale? | The leader refuses at once, with no entry, and the client sends the value | A condition, which would leave a receipt that refuses the value too |
| How does it apply once? | Every form has the same idempotency key, and leaves the put's receipt. The client states the value's checksum and digest for that. They are never given out, so a false one hurts only its own repeats | A new key for the value: after a lost answer, the resend finds its base stale because it has applied |
| What if the leader's copy is damaged, slow or on a drive that is away? | The same refusal. A put heals such a key, so it must not wait for it | Fetching from a peer, as for a `PATCH` |
| A key that may write but not read? | It is offered only compression, and edits get 403. Whether they fit would tell the value's size, and a fold's check its checksum | |
| How does a client know that it may? | `Accept-Encoding` on routes and on plain puts, once format 7 is active | Trying it: a server that ignored the coding would store the patch as the value |
| What is checked of a compressed value? | It is expanded into memory of its stated size, from the budget, and must have its checksum and just the frames and table that a node makes | Any Zstandard stream: a ranged get could then give other bytes than a whole one |

A tail has no sure checksum of its value. The client's can't be checked without the value, so it can't stand in, and S3 [works it out when asked](bugs/s3-gives-no-checksum-of-a-save-sent-as-edits.md).

## Checking the base

At first the leader knew a base only by its version and size, so [a client with a wrong copy stored a value that nobody wrote](bugs/edits-to-a-wrong-base-are-stored.md).

| Option | Verdict |
|---|---|
| Make each value, and compare its checksum | Kept for clients that send no check, and for a check that doesn't fit. Alone, it has a leader read each base that is not in its cache |
| Send a CRC for each stretch between the edits, and combine those into both values' | Not built. It would also catch a wrong claim, which harms only the claimant. It needs the base's checksum just the same |
| Remember recent saves' checksums in the leader's memory | Not built. It needs no format, but after a failover each open draft would be read at once |
| **Send the base's checksum, and keep the claimed one in the tail** | Kept. It takes 9 bytes in the entry and in the row. The checksum goes on over the edits, so it covers those too |

`autosave` ran at 1,000 operations a second, with 2,000 drafts in memory, for 12 s. Three nodes and the client shared three cores of a busy machine, in the debug build.

| | The nodes' µs a save, in three runs | Bytes sent |
|---|---|---|
| Unchecked | 521, 552, 639 | 2,820 to 2,860 |
| Checked by the base's checksum | 567, 594, 636 | 2,850 to 2,890 |
| Checked by making the value, for a client of 0.7.0 | 580, 603, 666 | 2,770 to 2,810 |

The runs differ by more than the rows do, so they show only that no check costs over about a fifth. What the last row costs on a slow disk has not been measured.

## The client's cache

| Option | Verdict |
|---|---|
| Hashes of blocks, as rsync keeps | Not built. It takes a twentieth of the room, but each edit costs a block, so tails would fill four times as fast |
| Values as they are | Kept while they fit. 20,000 drafts take 800 MB |
| **Compressed, with the patches since** | Kept for when saves miss values that were pushed out. It costs a save 50 µs, where a miss costs the client 80 and the nodes 120 |
| A fixed size | An importer or a reader would hold 256 MiB for nothing. It begins at 32 MiB, and grows with each save that gains |

We first sent a key's next four saves whole after one refusal. A client that saves a key twice at once refuses itself, so that sent 2,000 bytes a save, and waiting for a second refusal 1,570.

## An overload must not make saves dearer

On twelve machines, at 40,000 saves a second in an open loop, the first version collapsed after one node had been slow for a few seconds, and stayed so. `PATCH` recovered in 15 s. Three things made a slow save send more:

| What | Now |
|---|---|
| A save that overlapped the key's last had no base. It went compressed, raced that one, and the refusal counted as a rival's | It waits its turn (`client/lines.rs`) |
| One refusal of any kind paused all codings for a minute | Sixteen in a row pause them for 10 s |
| A fold gave up its read of the base after 100 ms, or beside 64 others | It waits a second |

On four cores, with two of three nodes stopped most of the time for 8 s, a run at the machine's limit then sent 2.0 KB a save, for 23. The first line let a seventh save pass the six that waited, so that an older draft stayed every time.
It now sends them ahead of itself.

A leader used to refuse edits whenever the key had a write under way. But a client can know of a write before its turn at the leader has ended, so on a busy machine a save was refused because of its own base.
Now it waits behind one write, and is refused only behind more. What that costs a key with rival writers has not been measured.

## Saves in a batch

A batch stages each value under a hidden key, which had no base. Now the staged key shares the blobs of the key that the value is for, as a staged copy does. The key takes it only while it still has those blobs, or a dropped base could
come back behind a purge. Keeping the patch in the intent would have spared the staging, but every reader of intents would have had to learn of it.

A leader knew which writes a member may lack only by its entries' ids, and batches hide those. So under a stream of batches no first delta would have been made. It now also suffices that all members have what was applied when the write began.

## Expanded bases

They share the cache of bases, and count as eight times their size, so that stored ones keep seven eighths of a cache that is too small. A base is expanded into memory of its own only if it is used often enough to stay.
With 2,000 open drafts, a whole save's coding took 90 µs for 115, on a busy machine. With 20,000 it took 100 for 113.

## What stands between this and the goals

| Goal | Measured, without a profile | |
|---|---|---|
| Under 3 KB sent | 1.8 KB | Met. Edits with their head take 0.8 KB. The rest is new texts, and saves that overlap |
| Bytes written don't rise; 512 MiB; a lone save no slower | 0.67; 450 MiB; 0.81 | Met |
| The nodes' CPU, 0.35 | 0.62 | Missed |
| With the client's, 0.65 | 0.70, or 0.80 with a compressed cache | Missed |
| A whole save, 0.7 | 0.99 | Missed |
| 80,000 a second | 37,000 | Missed |

Of the nodes' 236 µs, the sockets take 83, the loops 74, folds and gets 35, and listings, lookups and checkpoints 33. A put of 8 KiB, which has no coding and no tail, takes 174, and that alone is 0.45.
So the bytes are no longer the cost: it is what every request costs. The three loops were 90% busy, at 25 µs a save each, and 80,000 would need 12. [They wait for memory](loop.md), and no function has 3% of them but `memmove`.
