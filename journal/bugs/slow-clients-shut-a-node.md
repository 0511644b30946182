# 800 slow uploads shut a node for everyone

## Who found it

The round's fourth check of clients and limits, on 3cdf9a2b.

## How it showed

A node had 10,000 readers that waited for changes, and 3,500 slow uploads took it to 460 MiB. All but 800 of those then left.
Every other request, `/healthz` too, got 429 for as long as the check watched, though the node held under 440 MiB. With 700 it served.

## The cause

3bdcbb17, [an attempt on the memory of mixed crowds](mixed-crowd-memory.md), allowed only 768 requests at once during a shortage. Slow transfers keep their seats, and the
waiting readers kept the shortage going. That attempt's journal had named the cost, and we took it for a corner. [An older entry](../memory.md#connections) had rejected the same idea for the same reason.

## The fix

The limit is undone. It had not brought the crowd under 512 MiB, so the node was shut for a promise that it broke anyway.

| Other option | Why not |
|---|---|
| Slow transfers take none of the 768 seats | Their buffers are what the limit was to bound |
| Seats of their own for probes | A balancer would then keep sending clients to a node that refuses them |

## What it cost

The mixed crowd's peak may be some 40 to 100 MiB higher again, by the table in that entry.

## Which test shows it

`slow_uploads_shut_nobody_out_while_the_node_is_short_of_memory` in `crates/http/tests/limits.rs`, seen to fail. It replaces the test of the limit.
