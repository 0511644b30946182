# What a value's bytes cost

Large puts cost two to three times what their sockets and disks need. This has what each change gained.

These are shares of the CPU of three nodes under release 0.6.0, from `bench/rig.py --stand-ins`, on five cores of a busy Xeon. No build has LTO or a profile.

| Each on top of the last | 150 KB | 1 MB |
|---|---|---|
| Release 0.6.0, µs | 671 | 2,671 |
| With all of these off | 1.10 | |
| [The pool](value-pool.md) | 1.02 | |
| [One hash](one-hash.md) | 0.92 | 0.79 |
| Links read little ahead of a large value | | 0.76 |
| [Lent pages](lent-pages.md) | 0.88 | 0.69 |

With TLS, AES-128 in place of AES-256 took 0.92 for 0.95.
