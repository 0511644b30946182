# Checking the promises from outside

The list below was drawn from the project's goals and its manual, without reading the node's code. The checks use only HTTP, S3, the commands, signals, the drive and the data folder's file names. [docs/faults.md](../docs/faults.md) describes them.

Unless marked, a run was on 4 to 7 cores of one 32-core virtual machine, beside builds and benchmarks (load average 20 to 250). No physical machine lost power. The first sections are about release 0.1.0, and [the last](#release-020) about 0.2.0.

## The promises

| # | Promise | Check | Result |
|---|---|---|---|
| 1 | An acknowledged write survives any minority of crashes, restarts and lost disks | `soak`, `crashes`, `every-fault` | Held |
| 2 | It is synced before it is acknowledged, and torn writes stop no node from starting | `soak --disks`, on ext4 and XFS | Held |
| 3 | Reads and writes are linearizable for each key, through HTTP, S3, and both at once | Porcupine, on every run | Held |
| 4 | Conditions are decided in commit order; a version is never reused | The same | Held |
| 5 | An idempotent write, or an S3 SDK's retry, takes effect once on any node; another body gets 422 | The same; `old-retries`, at 4 min 51 s | Held |
| 6 | A write that got 429, 503 or 507 was not applied | The same | Held |
| 7 | Copies, multipart uploads, and batch and conditional deletes are writes like any other; a content type stays with its value | The same | Held |
| 8 | A scan is one point in time, across ranges, pages and nodes; so is a page of an S3 listing | The scan checker, on every run | Held |
| 9 | Cleanup neither loses nor revives a value | `soak`: cold keys and deleted keys are read back each minute | Held |
| 10 | A side that is cut off refuses, and is not ready | `cut-off`; partitions in `soak` | Held |
| 11 | An empty or old disk makes no majority with a stale peer, and refills unaided | `empty-disk`, `old-disk` | Held after fix A |
| 12 | After `kill -9` of all nodes, any two of three serve | `any-two` | Held |
| 13 | After a reboot beside a dead node, an empty node in its place loses nothing | `reboot-beside-dead` | Held |
| 14 | Catch-up at 1% changed takes at most 1.3 times the changed bytes, plus keys | `catch-up` | 1.15 times, all traffic included, after fix B |
| 15 | A follower's absence costs the others bounded disk and memory; it converges under writes, through a crash on each side | `long-absence`: 16 times the capacity written, thrice | Held, within 244 MiB |
| 16 | Damage gives no wrong byte, is repaired, and is found by the scrub | `damage`; `soak` | Held |
| 17 | A failed write or sync is never taken for success | `soak --disks` | Held |
| 18 | A full disk gives 507; reads and deletes go on; puts resume | `full-disk`; a file system smaller than the capacity | Held |
| 19 | A rolling restart fails no request | `rolling-restart` | Held after fix C |
| 20 | Every answer begins within 10 s, after any wait for memory | Every request to a node that was not frozen | Held after fix E; see G |
| 21 | Slow and greedy clients wait or get 429, within 512 MiB | `overload` | Held after fix G |
| 22 | Writes resume within 1.5 s of a crash, and 3 s of silence or a stalled disk | `timings` | Held after fix D; the figures are in the manual |
| 23 | Full load and slow links cost no leader | `timings` | None was lost in 25 periods of each. Candidacies that fail are not counted |
| 24 | A dead node's replicas are rebuilt, and it serves nothing stale on its return | `lost-node`; `soak` on five nodes | Held |
| 25 | Ranges serve, elect and split while placement has no majority | `no-placement` | Held |
| 26 | None of this depends on the time of day | `soak --faketime` | Held. A node whose clock is far out refuses S3 signatures, as documented |
| 27 | All of it holds with TLS and credentials; a revoked key stays so; no secret is logged | `secure`; `soak --secure` | Held |
| 28 | The cluster becomes healthy once faults end, and its replicas agree | After every scenario, and each minute of `soak` | Held after fix F, **except for H** |

Not checked here: a monotonic clock that runs at the wrong rate; single unreadable sectors; `backup`, `recover`, `DeleteBucket`, `UploadPartCopy` and the Rust client's retries under faults.

## What failed

| | Symptom | Cause | Fix |
|---|---|---|---|
| A | An emptied node was never refilled | On an idle node, each tick retired the file that had just been made for the catch-up | New space is kept for a second after someone has waited for it |
| B | A node that had missed 1 MB of live changes received 67 MB | The leader sent overwritten values that its cache still held | Once an entry is applied, the index decides |
| C | 503s during a rolling restart | A node answered between binding its ports and opening its disk | Requests wait up to 4 s for it |
| D | With the leader's disk frozen, a key took no write for the last 7 s of one trial in 15 | Not reproduced. By reading: the leader went on sending entries, and a follower that is syncing one doesn't stand | A stalled leader resigns. Waiting for a new file counts as a stall too |
| E | Two S3 puts were answered after 10.0 and 11.1 s | One request can make several calls to the store, each with its own deadline | Both APIs have one deadline for the whole request |
| F | After 27 minutes, three moves stayed unfinished for 90 s, and one node kept standing for election | Not reproduced. It fits an absorbed replica that was never dropped, which the simulator had found meanwhile | 7e7d393 |
| G | With the leader behind 20 Mbit/s links, 69 puts of 2 MB took over 10 s. Nine in ten ended in doubt, and none got 429 | Uploads had begun to wait for memory; and a node went on taking puts that it could not forward in time | d9389d8 holds them back: 84 to 134 got 429, up to 8 got 503, and none 504. Up to 12 still got 504 in the scenario's second flood, which slows the links to a follower |
| H | On 07ba0fd, 90 s after a file was cut short, 21 of 183 ranges still lacked a replica | Most likely the test's own proxies. For each connection they read `/proc/net/tcp`, whose cost grows with the machine's sockets, and a run of 120 processes was starving the same cores. Greetings then timed out, and each retry began another read. A soak on one core beside 40 busy loops failed the same way, with links timing out and no fault on | The proxies ask the kernel about one socket. The record was right |

G also changed a check. The manual now bounds an upload's wait for memory and its answer separately, so the greedy clients of `overload` send `Expect: 100-continue` and time each. That is less strict than 10 s from the first byte, to which every other request is still held. The scenario now always puts the leader behind the slow links, which used to be a matter of chance, and fails if 504s outnumber 429s, as they do on 07ba0fd.

No run whose verdict is known gave a wrong byte, a stale read, a lost write or a torn scan. One report of a stale read was the check's own mistake: it took S3's 204 for a conditional delete to mean that the key had existed.

On four nodes, ten minutes of faults once left 1,130 ranges for 250 keys, as merges waited 30 s under coordinators that kept changing. Empty ranges now merge sooner, and later runs on five nodes level off at about two hundred.

## The check can fail

Each bug was planted alone: the first four in ac19cae, and the last two in 942d6bf.

| Bug | Caught by | As |
|---|---|---|
| Reading without a majority | `cut-off` | 6 of 18 requests served |
| Voting from an old disk | `old-disk` | A stale read |
| Scanning ranges at different moments | `every-fault` | A scan that is no one point |
| Freeing blocks before the checkpoint | `crashes` | A node's own assertion |
| Acknowledging a batch that only the next one syncs | One minute of power cuts | A lost write on ext4, a stale read on XFS |
| Never syncing the log | The same | A stale read on ext4; on XFS, a cluster that never became healthy |

The fifth passed a first run of 30 s, whose cuts mostly met idle drives. Cuts now wait for writes to flow.

## Losing a drive's cache

| Way | Outcome |
|---|---|
| Shut the node's ext4 down unflushed (`EXT4_IOC_SHUTDOWN`) | Passed 87 times. It loses the page cache, but keeps direct writes, which is how oncekv writes its log |
| Put the node's image in a second ext4, and shut that one down | Not built. It would lose direct writes, but can neither tear a write nor tell how much was lost |
| **A drive in memory behind FUSE, which can undo each write since its last flush** | Chosen. It tears at sectors, counts what it lost, and can also stall or fail |

## Runs

The product's last three commits are 942d6bf, 07ba0fd and d9389d8. "Everything" is `--secure --faketime` with all 17 kinds of fault. A cut is of one node, several or all.

| Commit | Command | Requests | Result |
|---|---|---|---|
| 30921ea | `--seed 1 soak --time 1h` | 255,058 | Failure F, after 27 minutes |
| 6c9524c | `--seed 4 soak --nodes 3 --time 1h` | 90,005 | Failure E, after 9 minutes |
| Up to 4abf123 | Other soaks, of up to 45 minutes | 2.3 million | Passed, but for failure E once more |
| f0ad447 | `--seed 90117 soak --time 1h` | 947,778 | **Passed**, with 394 faults |
| 72309fa to c0b51d3 | Power cuts, wrong clocks and everything, on ext4 and XFS, for 52 minutes | 584,034 | Passed, with 209 cuts |
| 942d6bf | `--seed 1822 soak --time 1h --disks ext4`, everything | 706,462 | **Passed**, with 366 faults and 95 cuts |
| 942d6bf | `--seed 1821 soak --time 1h` | 720,493 | Ended † after 54 minutes |
| 942d6bf | `--seed 1823 soak --nodes 3 --time 20m --disks xfs --faults power-cut` | 199,808 | Passed, with 264 cuts |
| 942d6bf | `scenario`; `timings`, also with `--disks ext4` | | All 17 passed; every goal met |
| 07ba0fd | `--seed 1845 soak --nodes 3 --time 18m --disks ext4 --faults power-cut` | 176,295 | Passed, with 249 cuts |
| 07ba0fd | The same on XFS, seed 1846 | 105,651 | Ended † after 14 minutes and 168 cuts |
| 07ba0fd | `--seed 1847 soak --time 35m --disks xfs`, everything | 187,702 | **Failure H**, after 23 minutes |
| 07ba0fd | `--seed 1843 soak --time 1h` | 432,044 | Ended † after 33 minutes |
| 07ba0fd | `scenario`; `timings`, also with `--disks xfs` | | **Failure G**, and the other 16 passed; every goal met |
| d9389d8 | `--seed 1906 soak --time 21m --disks ext4`, everything | 89,583 | Ended † after 12 minutes |
| d9389d8 | `--seed 1910 soak --nodes 3 --time 15m --disks xfs --faults power-cut` | 45,842 | Ended † after 7 minutes and 78 cuts |
| d9389d8 | `--seed 1847 soak --time 12m --disks xfs`, everything | 143,453 | Passed, with 76 faults and 22 cuts. It is half as long as the run that met H |
| d9389d8 | `--seed 1920 soak --nodes 3 --time 12m --disks ext4 --faults power-cut` | 137,784 | Passed, with 182 cuts |
| d9389d8 | `--seed 1912 soak --nodes 4 --time 32m` | 89,873 | Ended † after 6 minutes |
| d9389d8 | `--seed 1843 soak --time 26m` | 547,419 | Passed, with 196 faults |
| d9389d8 | `scenario`; `timings --disks ext4` | | All 17 passed, `long-absence` at its second try †; every goal met |

† A run of 120 processes used up the machine's `fs.aio-max-nr`, and a node exited, naming that limit. The record was right up to then. A node asks for its share as it goes, so it can exit some seconds after it has started.

### On separate machines

Each node had a virtual machine with one core and ext4, and `oncekv-faults clients` had another. A power cut there ends the processes without closing their connections, and drops unsynced buffered writes, but keeps direct ones. The witness was removed at each restart. `clients` only counts late answers, as it can't tell them from a node that has lost power.

| Commit | Cluster | Faults | Requests | Result |
|---|---|---|---|---|
| a37c7e2 | 3 nodes | 22 cuts of one node, 10 partitions | 71,342 | **Failed, and the reason was lost** when the record could not be saved. That build still failed for late answers, which is the likely cause. The cluster was healthy afterwards, and `verify` passed |
| 77cdba0 | 3 nodes | 13 cuts of one node, 5 of all, 13 partitions | 43,237 | Passed; 32 waited over 10 s |
| 942d6bf | 5 nodes, secure, both APIs | 16 cuts of one node, 7 of them long enough for repair; 4 of all; 9 pauses; 13 partitions | 79,989 | Passed; 70 waited |
| 07ba0fd | 3 nodes, secure | 6 cuts of all, and 5 of one. Two of those came back with an old or empty disk, while the only other holder of the latest writes was cut off | 69,941 | Passed; 17 waited |

## Release 0.2.0

These were dev builds, with up to six clusters at once on six cores, at a load average of 20 to 190. No run was longer than 15 minutes.

Every value in the load used to be random bytes, so no fault had met a compressed value or a delta. The load now has text, drafts that are saved with small edits, values of 2 to 8 KB, ranged gets through both APIs, and prefix deletes. Each round fails unless the stored bytes are fewer than the live ones, and further saves of its drafts log under a quarter of their size. They logged 0.02 to 0.12 in the rounds that were looked at. One build also logged each form: in its first 40 s under faults, 453 puts were compressed and 377 were deltas.

Promises 1 to 21 and 24 to 28 were checked again, and held. These are new:

| # | Promise | Check | Result |
|---|---|---|---|
| 29 | Clients see neither compression nor deltas: in gets, ranges, scans and copies, through any fault | `soak` | Held |
| 30 | Packing and sorting lose and revive nothing | `soak`; `sorting`, which crashes or cuts power within 200 ms of seeing a node rewrite | Held, 30 times |
| 31 | A value over 16 MiB appears with one write, and is read as one version | `large-values` | Held |
| 32 | Its unused pieces go, and no others | The same | **Too late, until fix I** |
| 33 | An archive, or a chain, is one point in time. In parts, each key has a value that it had meanwhile. A failed backup passes no check | `backups`: what is restored goes into the record as a read | Held for 153 backups; 16 more failed, and none of those passed |
| 34 | Purge changes no live value or version, and is safe to interrupt | The fault `purge` | Held for 75, of which 16 ran to success |
| 35 | A prefix delete is a delete of each key | `soak` | Held |
| 36 | A disk or process that returns after it was replaced or given up is harmless | `replaced-disk`, `hung-node`, `given-up`; `soak` | Held |
| 37 | A reboot doesn't wait for a node that is long silent, nor a clean one for a crashed one | `late-reboot`, `clean-reboot` | Held |
| 38 | Format 1 opens whole, even if its conversion loses power | `migrate` | Held |

Not checked: 22 and 23, which need a quiet machine; XFS; separate machines; `upgrade`; that purge has erased anything; backups to a bucket, with `--join`, or of access keys; values over 20 MB; a prefix delete of several steps or with an idempotency key; a revocation during a fault. No bug was planted to show that the three new scenarios can fail.

### What failed

| | Symptom | Cause | Fix |
|---|---|---|---|
| I | `large-values` filled four disks of 1 GiB with 1.7 GB for one key, and they stayed full for 90 s after the last fault. In soaks, live bytes rose from 25 to 291 MB in 15 minutes, for the same number of keys | A scan's later pages held every key that its access key could read. One that a crash had left took 70 s to expire, counted anew after each restart, and kept all pieces in the cluster until then. Reopened, the kept folders shrank to 60 MB after 80 s | 117753a: a cursor carries its scan's span. Soaks now stay at 30 to 75 MB |
| J | `migrate` got 400 for prefix deletes | The check's own mistake: release 0.1.0 has none | It sends none |

After I, `large-values` got disks of 8 GiB and half the pace. Its scans do cover the keys that it overwrites, and the collectors still count from each restart or change of leader, so about 2 GB of dead pieces is still there when its faults end. It takes five more minutes until the last have gone. A cluster whose nodes restart every minute may collect little.

No run gave a wrong byte, a stale read, a lost write or a torn scan.

### Runs

| Commit | Command | Requests | Result |
|---|---|---|---|
| 21c7221 | `--seed 1 soak --time 15m` | 210,237 | Passed, with 98 faults; it showed I |
| 21c7221 | `--seed 2 soak --nodes 3 --time 8m --disks ext4`, with the disks' faults | 110,437 | Passed, with 42 cuts |
| 21c7221 | `large-values`; `backups`; `sorting` | | **Failure I**; the other two passed |
| 07c332f with fix I | `--seed 3 soak --time 14m`; `--seed 4` on four nodes, everything | 259,669 | Passed, with 158 faults |
| 117753a | Two soaks of 8 minutes with purges | 143,222 | Passed |
| 698b132 | `--seed 11 soak --time 13m` | 183,123 | **Passed**, with 73 faults |
| 698b132 | `--seed 12 soak --nodes 4 --time 13m --disks ext4`, everything | 166,086 | **Passed**, with 81 faults and 25 cuts |
| 698b132 | `--seed 17 soak --nodes 3 --time 8m --disks ext4 --faults power-cut,purge` | 110,046 | **Passed**, with 67 cuts |
| 698b132 | Every scenario but `every-fault`, which the soaks contain; `migrate --disks ext4` | | All 24 passed; **failure J**, then passed |
| 8955792 | `--seed 19 soak --nodes 4 --time 4m --disks ext4` | 59,604 | **Passed**, with 28 faults |

### Tests that changed with the release

| Test | Verdict |
|---|---|
| The budget's long line, from 100 clients to 30 | Rightly replaced: a wait now ends after 5 s, and a new test counts who of 100 gets in |
| The flood of unknown keys; `MemStore::delay`; a batch delete's 200; `one_node_alone…`; the learner's entry; a node that loses its index | As strict, or stricter |
| Damage to the index | It had lost all lookups, and so the filters. They are back |
| The metrics that alerts name | The certificates' were checked against no node. Now all are |
| The current format's sample | As strict. It had no delta, and now has two |
| The simulator's counts beside a full node | Rightly replaced: health is still demanded, once keys are deleted |
| The simulator's `Damage::Index` | **Weaker**: such a disk is no longer checked for values that it damages itself, since a salvaged row may point at reused blocks |
| A repair's estimate | **Weaker**: it may be three times too short. At twice it fails, saying 22 s with 55 s left |
