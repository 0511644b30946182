# Lending pages to the socket

## The problem

A leader sends each value twice. For each send the kernel zeroes fresh pages, and copies into them: 7% of the CPU at 150 KB, and 12% at 1 MB.
A first trial lent the pages, and guessed when they were free again. The receiver's CRC then caught buffers that had been reused.

## The options

| Option | Verdict |
|---|---|
| `MSG_ZEROCOPY`, with the kernel's notices | It copies after all over loopback, so we could neither test nor time it |
| `vmsplice`, until TCP has acknowledged | Wrong on one machine, where the receiver's queue holds the sender's pages until they are read |
| **`vmsplice`, until the receiver reports that it has read them** | Kept. [Lanes](peer-links.md) had those reports already, and they see through proxies |
| Lending to clients | Not safe: nothing proves that a client has read an answer |

## Why it is safe

Only a `Loan` of pooled memory can be lent, and it keeps its value alive. A report repays it. If it ends in any other way, as when a lane breaks, the pool
marks its blocks. Once their value is freed they get new pages, by `MADV_DONTNEED`, and the kernel keeps the old ones for as long as it needs them.
So forgetting to repay costs page faults, and nothing else.

A report comes on the same connection, so it also acknowledges the bytes. Only a needless retransmission that still waits for the network card can
see a page change. Its receiver has those bytes already, and drops it.

The tests send over loopback, where a page that changes too soon shows. One fails if a broken lane leaves its blocks unmarked, and one if a report repays too much.

## Limits

Reports came every 100 ms, which at 2 GB/s would hold 200 MB. So a receiver also reports after each 4 MiB. Those reports only repay loans: the lane's window
measures its pace between regular ones, and would stop growing. A lane lends at most 16 MiB and a node 48, through eight pipes. Beyond that it copies, as it does
for under 64 KiB, with TLS, and where a sandbox refuses `vmsplice`.
