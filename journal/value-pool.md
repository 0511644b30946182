# A pool of huge pages for values

## The problem

A put of 1 MB took 34 to 62 page faults, since jemalloc gives free pages back after a second. The disk then pinned 245 small pages on each replica.
An [earlier trial](cpu.md) of huge pages had found nothing, but it ran small puts on tmpfs, which pins none. `bench/rig.py --stand-ins` now does.

## The options

| Option | Verdict |
|---|---|
| Free lists by size, carved from huge pages | It gave 0.82 to 0.87 of the CPU in a trial, but took 300 MiB for 185 on mixed sizes, and could give nothing back |
| jemalloc with `thp:always` | See [the costs of bytes](cost-of-bytes.md) |
| **One stretch of 256 MiB, handed out in blocks by best fit** | Kept. Neighbours join, so one size's memory serves another. It wastes under 4 KiB a value, and knows just what is free |

It serves values from 16 KiB, and all the disk's buffers, which had a pool of their own. When it is full, values go on the heap. So it can't refuse anything,
and can't waste more than its size.

## Giving memory back

A huge page goes back once it is free and nothing has taken any of it for a second or two. A steady load therefore has no faults.
Over the node's goal, every free block goes back at each look, which breaks up the huge pages. The goal goes by the kernel's count, so it includes the pool.

## Old bytes

The disk's old buffers were slices that held whatever their last user had left, and each caller had to fill all of one. Now the pool hands out
`MaybeUninit`, and a `ValueBuffer` shows only what has been appended. A write is laid out by appending its parts and its zeros. A read counts as appended
once the kernel has reported all of it. Drives get zeroed buffers, which costs nothing at their speed.
