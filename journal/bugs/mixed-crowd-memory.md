# Several crowds at once took a node past 512 MiB

## Who found it

It was known from the sum of the limits. The round's opening check of guards and stress scripted it.

## How it showed

With 3,320 clients of one node, which save small values, drafts and texts of 12 MB, and read and edit those, a node held 507 to
740 MiB.

## The cause

There were three. The profile came from jemalloc's own sampler, in a release build on four cores.

| At a peak of 570 MiB, on the node that had the clients | MiB |
|---|---|
| Free pages, which the allocator kept for a second. With none kept, the peak was 461 | 110 |
| Allocated | 400 |
| Of that, connections: hyper's buffers and each request's future | 105 |
| Clients' bodies, and values from peers | 95 |

The nodes with no clients had 370 MiB allocated. Of that, 115 MiB were items' attributes. Those are in the index's recent changes, and each
listing that was left after its first page keeps these for a minute, up to 192 MiB in all.

And a request's head counted nowhere. 4,000 writers with heads of 58 KB took a node to 632 MiB, even with no free pages kept.

## The fix

The kernel's count already decided what the bases get. Above its goal, the allocator now keeps no free pages, until 5 s after the count was last
over. Once the bases have given all that they can, scans that have been unused for 8 s are closed, for as long as scans keep over 16 MiB.
A head of over 16 KiB waits for one of 256 seats before more of it is read, unless its connection is among the 512 that keep their buffers.

The long heads then took 387 MiB, and the case 435, in a development build on four cores.

## That was not enough

A release build on 32 cores gave twice the answers or more, and reached 518 and 650 MiB. Its profile, at peaks of 513:

| MiB | The node with the clients | Another |
|---|---|---|
| Bodies, and values from peers | 125 | 26 |
| Connections | 85 | 0 |
| The index's recent changes, and scans' snapshots of them | 85 | 125 |
| Bases | 31 | 87 |
| Large values being rebuilt or compressed | 0 | 75 |
| The index's cached blocks | 40 | 39 |
| The allocator's records, and gaps in its pages | 45 | 37 |

The count swings by up to 100 MiB within a second, and the bases took back in each dip what they had given at the peak. So the mean was at the
goal, and the peaks above it. And scans were closed only at a moment when the bases were at their least, which was seldom. What scans that were left
keep also grows with the rate of writes.

Now a shortage is a state that lasts 15 s, and also begins at 460 MiB, whatever the bases have. During it the bases can't grow, bodies get
56 MiB, and a scan that was left after its first page lasts 3 s. The count is read every 20 ms by a thread of its own, not every 100 ms by a task among the crowd's.

Thirteen runs of a release build on 32 cores then reached 456 to 492 MiB. But the machine was busy, and gave only 54,000 to 87,000 answers a run, against 142,000 and 160,000
in the runs that failed. At such rates the old code often passes too: it reached 493 to 538 at 93,000 to 100,000 answers. Side by side, with attributes four times as long, the old code reached 491
and the new 474.

A later release build, on four busy cores, reached 426 to 442 MiB in four runs of 62,000 to 95,000 answers. With attributes of 7,500 bytes and eight slow backups beside the crowd,
it reached 446 to 507 in seven runs, before and after [scans were touched more often](slow-backup-taken-for-idle.md). With `limits.memory` set by hand, which turns all of the above off, that mix took 644.

This is still no proof: the limits add up to more than 512 MiB, and the node only reacts to its count.

## Fixes that failed, and wrong guesses

A smaller budget for bodies is no fix by itself, while free pages are kept. With `limits.memory` at 64 MiB
and the bases at 32 MiB from the start, the peak was still 510 MiB. Without the edits it was 504, and
without the 3,000 small writers 513. These are single runs of a development build, on four busy cores.

The number of cores was not the cause. There are four arenas on any machine, and all threads' caches held 4 to 6 MiB. Without them the peak was 511 MiB, against 538 beside it.

Letting the bases go down to 8 MiB, not 32, gained nothing: five runs reached 462 to 506 MiB.

A ledger of all that requests hold would not have helped: it sees neither the free pages nor the scans' snapshots. Keeping no free pages at any
time would cost every large value its page faults. Closing all idle scans after 2 s, as when their pins are crowded, would end backups to slow destinations.

## What it cost

Above 440 MiB, page faults. During a shortage, large requests wait longer or get 429, and a cursor can get 410 after 8 s unused, or after 3 s if it is new.
That can end a backup by release 0.3.0 in its first seconds, if its destination stalls.
A page that is being sent, and a backup, [touch their scans more often](slow-backup-taken-for-idle.md). Speed was not measured.
In a crowd, a request with a very long head can wait, or get 429.

## Which test shows it

| Test | Shows |
|---|---|
| `bases_leave_room_for_the_next_burst` in `crates/host/src/memory.rs` | That a shortage lasts, and the bases don't grow in it |
| `crates/host/tests/memory.rs` | That a running node reads its count, switches the allocator, and tells its front ends |
| `bodies_get_less_while_the_node_is_short_of_memory` in `crates/gate/src/budget/tests.rs` | The smaller budget |
| The two stories `a_node_that_is_short_of_memory_closes_...` | Which scans are closed |
| `only_so_many_requests_with_long_heads_are_under_way_and_others_go_on` in `crates/http/tests/limits.rs` | Long heads |

## Since then

At 56615370, a release build on 32 cores held 436, 449 and 463 MiB, at 209,000, 154,000 and 197,000 answers. Those are the rates at which it used to fail, and more. The limits still add up to over 512 MiB.

## A harder mix, which is still open

The case passed, so it was made harder: attributes of 7,500 bytes, cookies of 7,000, texts of 16 MB, more listings, and 11,000 writers over three nodes. These are the largest node's peaks in MiB,
each from one run of 25 s of a release build, on four cores of a busy machine.

| During a shortage | 3,700 writers on one node | 11,000 on three |
|---|---|---|
| As before | 587 | 704 |
| 768 requests at once, not 4,096, and a quarter of each share in `node/memory.rs` | 550 | 600 |
| The same, and heads of over 8 KiB count as long | | 628 |
| That too, with 24 MiB for the index's changes, not 64 | | 649 |
| The second, with all marks 60 MiB lower | 494 | |
| That too, and a new scan is closed after 0.3 s unused. Some scans broke off | | 495, and 574 with 24 MiB for changes |
| The second, and after 460 MiB the bases go at once and the shortage lasts while the rest passes 348 | 494, 505 | 619, 684 |
| **The same, but the bases go step by step, as `bases_settle_at_what_the_rest_leaves` demands** | 510, 491 | 551, in 30 s |

The last was kept, but its limit of 768 requests [was undone](slow-clients-shut-a-node.md). What is left on the worst node is mostly attributes that came from peers, and values being rebuilt. The sixth row points to the snapshots of listings that were left.
Refusing new scans while those cost memory was not tried: beside one backup, it would refuse nearly all.

**Cost.** A load that once passes 460 MiB and stays over 348 beside the bases keeps paying for page faults, and its bases can't grow. Speed was not measured.

**Tests.** `a_line_has_a_quarter_of_its_share_until_a_shortage_has_ended`, and `no_free_pages_are_kept_until_fifteen_seconds_after_the_load_has_gone`.
