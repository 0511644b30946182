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

The case then reached 435 MiB, and 471 when it ran for 100 s. The long heads took 387.

This is still no proof: the limits add up to more than 512 MiB, and the node reacts to its count ten times a second.

## Fixes that failed, and wrong guesses

The idea was to shrink the budget for bodies when the kernel's count runs high, as the bases do. With `limits.memory` at 64 MiB
and the bases at 32 MiB from the start, the peak was still 510 MiB, so that was not built. Without the edits it was 504, and
without the 3,000 small writers 513. These are single runs of a development build, on four busy cores.

A ledger of all that requests hold would not have helped: it sees neither the free pages nor the scans' snapshots. Keeping no free pages at any
time would cost every large value its page faults. Closing idle scans after 2 s, as when their pins are crowded, would end backups to slow destinations.

## What it cost

Above 440 MiB, page faults. A cursor that is unused for 8 s can then get 410. A page that is being sent touches its scan every 5 s, not 15.
In a crowd, a request with a very long head can wait, or get 429.

## Which test shows it

`no_free_pages_are_kept_from_a_shortage_until_a_while_after_it` in `crates/host/src/memory/free_pages.rs`, the story
`a_node_that_is_short_of_memory_closes_only_scans_that_are_idle_and_cost_some`, and
`only_so_many_requests_with_long_heads_are_under_way_and_others_go_on` in `crates/http/tests/limits.rs`.
