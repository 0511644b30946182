# The guided build

## The problem

Most of a request's CPU is spread over thousands of functions, none with 1% ([the costs of bytes](cost-of-bytes.md#what-is-left)). No change to one of them shows.
A profile lets the compiler inline and lay out all of them.

## The choice

`cargo xtask guided` builds with counters, runs 17 loads with and without TLS, and builds again. That took 6.5 minutes on 32 cores, beside another build.
All of `cargo xtask dist` took 8.5, and its archive and wheel each ran a cluster.
The counters' files have a format for each LLVM. An older `llvm-profdata` that came first on the path failed with `unsupported instrumentation profile format version`, and only after the training.

## What it gains

[Performance](../docs/internals/benchmarks.md#cpu) has each build's share of 0.6.0's CPU. These are their quotients. The two ran on different VMs, so allow ±0.06.

| Load | Guided, as a share of plain |
|---|---|
| Puts of 8 KiB; of 40 KB | 0.79; 0.84 |
| Autosaves: our client; any client | 0.88; 0.86 |
| Puts of 150 KB; gets | 0.88; 0.88 |
| Puts of 150 KB with TLS; through S3 | 0.92; 0.92 |
| Puts of 1 MB | 0.97 |

The gain follows the part that is our own code: copies, ciphers and the kernel get none. The loads that were timed are among those of the training, with other text.

A second pass of the plain build, while its VM's host was busy, was within 0.05 of the first, but for 1 MB, which read 0.83 for 0.71.
