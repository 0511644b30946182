# One write for a batch, and a pace for the disk

## The problem

[A batch](batch-time.md) cost a header, its blobs and two flushes, and `autosave` gave 576 to 742 MB/s. In an open loop at 70%,
`text-drafts` had a put p99 of 81 ms. Edits wrote 2,080 bytes a save.

We traced every write of one node. Unless a row says otherwise, figures are single runs with three nodes on reference disks, on a VM of 32 cores.
Its host had other tenants, and one build gave 526 to 800 MB/s as their load changed. So only neighbouring runs compare.

| `autosave` at 800 MB/s | |
|---|---|
| Batches a second | 525, each 1.05 ms on the disk and 0.5 ms on the way to and from it |
| Written, MB/s | Blobs 28, headers 12, the index 11, and 11 of zeros while the store grows |
| The bound: uncapped disks with their images in memory | 866 MB/s, at 1,040 batches a second |

So on a quiet host the disk could give a tenth more at most. The gain is larger where flushes are slow.

## One write

| Option | Verdict |
|---|---|
| Copy blobs into the journal, and write them again later | Not built. It adds 0.035 written, which leaves no room under 0.10 for other text |
| Keep a strip for headers in each segment | Not built. It saves a flush and no write, and one sync for both files had gained nothing on uncapped disks |
| Each header names the place of the next | Not built. Replay becomes dependent reads, and a damaged header hides all later ones |
| The journal lists the holes that headers may take | Not built. A fragmented segment takes as long to read hole by hole as whole |
| **The header is allocated like a blob, in a segment that the journal has named. Replay searches all of it** | Kept |

Such a segment is an *annex*. The salt and the checksum tell a header from a value, as they tell it from stale bytes in the ring. A header has
whole blocks of its own, which are free when it is written and dead after the next checkpoint. So tearing, reuse and purges needed no new rule.

- **Only a header of over a block, beside at most eight times as many blobs.** Others would leave holes of 4 KiB among values that live long.
- **Two headers in the journal name each annex,** and do so again after each checkpoint. With one, damage to that block would pass for a torn end.
- **Only a missing annex counts as lost batches.** We first counted a short one too. But a file may have been cut before it was named, on each node in turn,
  and a power cut would then have stopped a range that had lost nothing.

| `autosave`, 26 s, by turns | Headers in the journal | In annexes |
|---|---|---|
| MB/s | 645, 715 | 759, 760 |
| The same, on a host that was much busier | 526 | 552 |
| Operations for each batch | 4.4 | 3.1, as a batch often takes two holes |
| Written | 0.077 to 0.083 | 0.076 to 0.085 |

The run that gave 715 had no pace for the index. The second that gave 760 let batches overlap after 0.9 ms, not 2: there were 920 a second
and not 600, and no more saves, so that was not kept.

It has three costs. A restart after a crash reads the annexes: two or three segments under `autosave`, and 512 MiB at most. We did not time that.
Damage to a file of values can now cost the log's last entries, as damage to the journal does. And the store grows a little further, with more zeros.

We left the leader's own sync as a condition of a commit. Its write begins before its followers', so it is seldom the last.

## The open loop

The p99 of `text-drafts` was the time that the store took to learn of the cap on operations. A load runs out of bytes, which tells nothing of it. Then
overwrites fill holes of 25 KB, which alone take 2,400 operations a second. Each checkpoint brought a few long holes, so the stalls came
by fits of 0.8 s, and proof needed ten ticks of twelve. That took 5 s of a run of 15. The rule is older than release 0.2.0, whose figure was at a lower rate. We did not run that release again.

| Change | Why |
|---|---|
| Four stalled ticks of 32, with bytes to spare, prove a cap | The fits then count |
| Each batch waits until the operations before it are paid for | Spacing had moved by 0.24 ms a tick, which is far slower than holes change |
| A write to new blocks counts two more operations | It commits ext4's journal. Without that, the cap seemed to be 1,900 or 2,800 by turns |
| The index writes in pieces of 1 MiB, at twice its average rate | A table of 10 MB is a whole slice of the cap. We have no clean figure for this by itself |
| Holes may take 60% of the operations, not 45% | The pace needs less in reserve. We have no clean figure for this either |
| At either limit, batches are up to 12 ms apart | `drafts` made 45 to 65 batches a second and not 90 to 160, and wrote 1.043, not 1.048 |

**Wrong guesses.**

- We paced on two stalled ticks, and asked more proof for the rest. The pace then hid the stalls, and the log went on filling short holes.
- Noise can prove a cap that is far too low, and a pace under it never shows the mistake. So after 3 s with no such stall, the pace is a third over the cap.
- Spacing fell as slowly as it rose, so 12 ms outlasted a load by 10 s.

## The index

Under edits a commit is 10 MB and the whole index about 35, and it was rewritten at every third commit. Now a busy index is left alone until it has eight
runs. In runs of 20 s by turns, with eight as the least for any merge, the index wrote 520 bytes a save and not 750, and a save 1,990 and not 2,120.

## What the checks show

Two runs in three of the simulator put headers into annexes.
It catches [three planted bugs](simulator.md#planted-bugs) in them. Its segments are too short to be read in pieces, so a test of the store covers that.

## Figures

`autosave` for 25 s, by turns, under one client: 669, 677 and 692 MB/s at `da76891`, and **775, 776 and 779** at `18da3c9`, which has others' work on the loop too.
Both wrote about 0.08, and put p99 fell from 28 to 17 ms. The goal of 800 is missed, and used space was still growing. A run of 45 s on a slower host gave 663.

These are single runs at `18da3c9`. Those marked * ran side by side, with their images in memory. Those marked † are of a build from before the last change to the pace.

| Case | Goal | MB/s | Written | Put p99, ms |
|---|---|---|---|---|
| `text-drafts`, 25 s * | 359, 0.35 | 416 | 0.248 | 46 |
| The same in an open loop, 30 s | Under 50 ms | 271 | 0.249 | 32. In 14 s † it was **58**, as the cap is still learnt by stalls |
| Disks full of text, 32 s *† | 200, 0.50 | 275 | 0.272 | 36 |
| `half-text`, 26 s *† | 150, 0.68 | 171 | 0.614 | 196 |
| `autosave-edits`, 20 s † | 2,000 bytes a save | 39,900 saves a second | 1,849 bytes | 28 |
| `documents`, 26 s *† | 103 | 103.2 | 1.021 | 301 |
| `drafts`, 25 s * | 101, 1.040 | **100.7** | **1.043** | 97 |
| 8 KiB, 32 s * | 62, 1.6 | 64 | 1.41 | 88 |
| The same in an open loop, 30 s * | Under 50 ms | 49 | 1.49 | 47 |
| 16 KiB, 32 s * | 80, 1.3 | 91 | 1.12 | 81 |
| Mixed small sizes, 32 s * | 80, 1.35 | 91 | 1.13 | 72 |
| `sorting-under-load` *†: 129 KiB a read | 28 KiB, 100 ms | 40 | 1.30 | 18 |

With everything on six shared cores, 8 KiB gave 45 MB/s, 16 KiB 79 and mixed sizes 77.

100 million keys were not measured, as no load of them ended in time. One node with 8 million values of 400 bytes has an index of 3.5 GB. Under a limit of 2 GiB, on
six shared cores and a shared drive, it did **10,000 to 14,000 of the 20,000** gets and puts a second that were due. We did not find the cause.

## What is left

- Open-loop `drafts` still writes about 1.25. While it grows, each small batch commits ext4's journal. After that it joins holes that it could afford to
  leave: the cap is learnt as 2,100, as large writes cost more operations than we count. `documents` wrote 1.13 for the first reason alone.
- A put still waits for the node's loop twice in each batch, for about 0.5 ms.
