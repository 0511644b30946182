# What a value's bytes cost

Large puts cost two to three times what their sockets and disks need. This has what each change gained, what failed, and what is left.

## Method

Shares are of the CPU of three nodes under release 0.6.0, from `bench/rig.py --stand-ins`, over plain HTTP and with random bytes. **No build has LTO or a profile.**
Each change was switched off in one trial build, and each variant had a cluster of its own. The intervals were about ±0.05.

*EPYC* is a quiet machine of 32 cores (Zen 3), on which three rigs ran at once, with ten cores and 128 calls each. *Xeon* is five cores of a very busy one, with 64 calls.

## Each change

| Each on top of the last | EPYC, 150 KB | EPYC, 1 MB | Xeon, 150 KB | Xeon, 1 MB |
|---|---|---|---|---|
| Release 0.6.0, µs | 1,128 | 5,474 | 671 | 2,671 |
| With all of these off, and no pool for the disk | 1.01 | 0.96 | 1.10 | |
| [The pool](value-pool.md) | 0.88 | 0.88 | 1.02 | |
| [One hash](one-hash.md) | 0.84 | 0.78 | 0.92 | 0.79 |
| Links read little ahead of a large value | 0.84 | 0.76 | | 0.76 |
| [Lent pages](lent-pages.md) | 0.80 | 0.69 | 0.88 | 0.69 |
| The same, in a later run | 0.83 | 0.69 | | |
| The CRC in 256 bits, where the library has 128 or 512 | 0.82 | 0.69 | | |
| Links sum each piece as it arrives | 0.83 | 0.68 | | |
| The links' own threads | 0.80 | 0.66 | | |

The last three are within the rig's noise. The two for the CRC show in profiles: at 1 MB it fell from 11% of the samples to 5%, of a total that then had tmpfs's copies too.

| EPYC, 150 KB, up to lent pages | Share |
|---|---|
| With TLS: AES-256; AES-128 | 0.85; 0.81. A later run gave 0.85 to 0.88 with AES-128 |
| Through S3, with TLS | 0.93 |
| Gets | 1.01 |
| Puts of 40 KB | 0.92 |

## Rates

Single runs of 3 s on the EPYC, in puts a second.

| | 0.6.0 | Now | Without one change |
|---|---|---|---|
| 1 MB, 64 calls, 32 cores, tmpfs | 2,420 to 2,690 | 3,190 | An earlier build took 3,340, and 3,010 with the window of 8 MiB |
| 150 KB with TLS, 256 calls, 32 cores, tmpfs | | 13,660 | 11,320 without the links' threads, whose work then fills four |
| 150 KB with TLS, ten cores, in the rig | 4,160 | 5,580 | 4,650 without them |
| 150 KB, 256 calls, three nodes on eight cores, stand-ins | 7,900; 8,950 | 10,970; 12,510 | Those are without the links' threads. With them it fell to 11,520 |

So the links move only when a thread *runs* for 90% of the time. The first rule counted its waits for a core too, and caused that fall. In those runs the threads ran
for 80 to 86% where moving hurt, and 95 to 100% where it helped. The new rule was timed only with all else.

One caller got 573 saves a second for 0.6.0's 604 on the EPYC, in one run. On the Xeon, by turns, it got 207 to 214 for 203, and 196 with these changes off.
Under 1,000 callers and then values of up to 16 MB, the largest node peaked at 369 MiB, and at 445 in 0.6.0.

## Gets that only ask

A profile of gets showed the router at work, though no value crossed a link. Clients keep hot values, and ask with `If-None-Match` whether those are current. That reads only the key's
metadata, and it went through a call from the node to itself, as did a `HEAD`. It now takes the way of other gets.

On four busy cores that took gets of 150 KB to 0.91 and 0.92 of their CPU, where the same build twice read 0.99. Gets of 8 KiB didn't change. On the EPYC the guided build went from 0.88 of 0.6.0's
to 0.83, with other changes. We first let the nodes' own reads of whole values take that way too. But the router gives a stuck read up sooner, and a story depended on that.

Nothing else in the profiles of gets, puts and TLS was both local and over 2%. With TLS our copies take a tenth, but most of that is the first write to cold memory, which someone must make.

## What failed, or was left

| Idea | Result |
|---|---|
| jemalloc in huge pages, beside the pool | From 0.03 less to 0.03 more, in ten pairs. The kernel would also fill in pages that a node has given back |
| Always four threads for connections on eight cores, or eight on 32 | The same rate, for 3% and 15% more CPU |
| Overlapping batches in different files, since tmpfs takes one write to a file at a time | 3,270 to 3,500 puts of 1 MB for 3,190. Too little to change where blobs lie, and a drive would not gain. The later run's other figures include it |
| Feeds of 16 MiB, not 4 | The leader no longer read values again for a late follower, but the rate stayed. It would hold 16 MiB for each slow peer |
| Bodies read past hyper | Not built. Our copy is 3 to 6%, but most of that is the first write to cold memory, which the kernel would then make. It needs a second HTTP parser |
| rustls without its buffers | Not built. It saves one warm copy of three on the way in, and adds one on the way out |
| MD5 of several bodies in one vector | Not built. MD5 is 21% of an S3 put, but at 1,200 a second a node has only 0.4 bodies in it at a time. To gather three, each would wait 2 ms, for about 12% (modelled) |
| Waking a link less often, by `SO_RCVLOWAT` | Not built. A lane's window can be smaller than the mark, and its reports would stop |

## What is left

The goals were 0.55 at 150 KB, 0.5 at 1 MB, and 0.75 with TLS, through S3 and for gets. These builds miss all, and so does [the guided one](guided-build.md).

| Percent of the samples on the Xeon | 0.6.0, 150 KB | Now | 0.6.0, 1 MB | Now | Gets, now |
|---|---|---|---|---|---|
| The kernel's copies in | 10 | 13 | 14 | 20 | |
| Its copies out, and zeroing their pages | 7 | 0 | 12 | 2 | 7 |
| XXH3 | 9 | 1 | 14 | 4 | |
| CRC | 2 | 2 | 7 | 10 | 2 |
| Our copies on the sockets' threads | 5 | 4 | 4 | 6 | 3 |
| Pinning, and faults | 4 | 1 | 4 | 0 | 0 |
| **All passes over the bytes** | **37** | **21** | **55** | **42** | **12** |

So if its bytes were free, a put of 150 KB would still take 0.63, and a get 0.88. The rest is work for each request: the loop has 30%, and no function of ours has 1%.
On the idle EPYC, 9 to 11% goes to waking threads from the sockets' own. Fewer turns and wake-ups for each request come next, and not fewer copies.
