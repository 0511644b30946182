# Checking the promises from outside

The list below was drawn from the brief and the API's description before the node's code was read, and later extended from `docs/`. The checks use only HTTP, S3, the commands, signals and the data folder's file names. [docs/faults.md](../docs/faults.md) describes them.

Every run was on one 32-core virtual machine with ext4, beside builds and benchmarks (load average 25 to 230). **Nothing was run on separate machines, and no machine lost power**: none were to be had. "Unsynced writes dropped", below, is the nearest that one machine came.

## The promises

| # | Promise | Check | Result |
|---|---|---|---|
| 1 | An acknowledged write survives any minority of crashes, restarts and lost disks | `soak`, `crashes`, `every-fault` | Held |
| 2 | It is synced before it is acknowledged | Unsynced writes dropped | Held |
| 3 | Reads and writes are linearizable for each key, through HTTP and S3 | Porcupine, on every run | Held |
| 4 | Conditions are decided in commit order; a version is never reused | The same | Held |
| 5 | An idempotent write takes effect once, on any node; another body gets 422 | The same, with repeats up to two minutes later | Held |
| 6 | A write that got 429, 503 or 507 was not applied | The same | Held |
| 7 | A scan is one point in time, across ranges, pages and nodes; so is a page of an S3 listing | The scan checker, on every run | Held |
| 8 | Cleanup neither loses nor revives a value | `soak`: cold keys and deleted keys are read back each minute | Held |
| 9 | A side that is cut off refuses | `cut-off`; partitions in `soak` | Held |
| 10 | An empty or old disk makes no majority with a stale peer, and refills unaided | `empty-disk`, `old-disk` | Held after fix A |
| 11 | After `kill -9` of all nodes, any two of three serve | `any-two` | Held |
| 12 | Catch-up at 1% changed takes at most 1.3 times the changed bytes, plus keys | `catch-up` | 1.10 times, all traffic included, after fix B |
| 13 | Damage gives no wrong byte, is repaired, and is found by the scrub | `damage`; `soak` | Held |
| 14 | A failed write or sync is never taken for success | Unsynced writes dropped | Held: the node exits, and recovers when restarted |
| 15 | A full disk gives 507; reads and deletes go on; puts resume | `full-disk`; file systems filled by another program | Held, but at the edge a put can get 429 after 3 s |
| 16 | A rolling restart fails no request | `rolling-restart` | Held after fix C |
| 17 | Every answer begins within 10 s | Every request to a node that was not frozen | Held after fix E |
| 18 | Slow and greedy clients are bounded, within 512 MiB | `overload` | Held. Writes forwarded over a slow link to their leader get 504, not 429 |
| 19 | Writes resume within 1.5 s of a crash, and 3 s of silence | `timings` | Held; the figures are in the manual |
| 20 | The same within 3 s of a disk's stalling | `probe`, with the file system frozen or capped at one operation a second | Held after fix D |
| 21 | Full load and slow links cause no election | `timings` | **Not shown.** Of six measurements, four had none. The others had 2 and 3, during 5 and 12 splits; the counter can't tell a new range's first election from a lost leader |
| 22 | A dead node's replicas are rebuilt, and it serves nothing stale on its return | `lost-node`; `soak` on five nodes | Held |
| 23 | The cluster becomes healthy once faults end, and its replicas agree | After every scenario, and each minute of `soak` | Held after fix F |

Not checked here: real power cuts and torn sectors; wrong clocks; service while placement has no majority; faults with TLS and credentials on; S3 multipart, copy and conditional deletes under faults; that one value reads the same through both APIs under faults; idempotency keys between two and five minutes old; the leader's memory during a long absence; XFS.

## What failed

| | Symptom | Cause | Fix |
|---|---|---|---|
| A | An emptied node was never refilled | On an idle node, each tick retired the file that had just been made for the catch-up | New space is kept for a second after someone has waited for it |
| B | A node that had missed 1 MB of live changes received 67 MB | The leader sent overwritten values that its cache still held | Once an entry is applied, the index decides |
| C | 503s during a rolling restart | A node answered between binding its ports and opening its disk | Requests wait up to 4 s for it |
| D | With the leader's disk frozen, a key took no write for the last 7 s of one trial in 15 | Not reproduced. By reading: the leader went on sending entries, and a follower that is syncing one doesn't stand | A stalled leader resigns. Waiting for a new file counts as a stall too |
| E | Two S3 puts were answered after 10.0 and 11.1 s | One request can make several calls to the store, each with its own deadline | Both APIs have one deadline for the whole request |
| F | After 27 minutes, three moves stayed unfinished for 90 s, and one node kept standing for election | Not reproduced. It fits an absorbed replica that was never dropped, which the simulator had found meanwhile | 7e7d393 |

No run gave a wrong byte, a stale read, a lost write or a torn scan. One report of a stale read was the check's own mistake: it took S3's 204 for a conditional delete to mean that the key had existed.

On four nodes, ten minutes of faults once left 1,130 ranges for 250 keys, as merges waited 30 s under coordinators that kept changing. Empty ranges now merge sooner, and later runs on five nodes level off at about two hundred.

## The check can fail

Each bug was planted alone in ac19cae, and caught by the first run.

| Bug | Caught by | As |
|---|---|---|
| Reading without a majority | `cut-off` | 6 of 18 requests served |
| Voting from an old disk | `old-disk` | A stale read |
| Scanning ranges at different moments | `every-fault` | A scan that is no one point |
| Freeing blocks before the checkpoint | `crashes` | A node's own assertion |
| Never syncing the log | Unsynced writes dropped | Acknowledged values that no replica could read |

## Unsynced writes dropped

Three nodes each had an ext4 file system on a loop device, while `oncekv-faults clients` ran. Every few seconds the file systems of one, two or all three were shut down without a flush (`EXT4_IOC_SHUTDOWN`), which loses the page cache and the open journal transaction. The nodes were killed, or left to meet the errors, and then restarted on remounted disks, mostly without their witnesses. Direct writes that had reached the device stay, so this is gentler than a disk that loses its cache.

## Runs

**No run lasted the hour that was planned**: the two that were started failed, and there was then time for 45 minutes.

| Commit | Command | Requests | Result |
|---|---|---|---|
| 30921ea | `--seed 1 soak --nodes 5 --time 1h` | 255,058 | Failure F, after 27 minutes |
| 30921ea | `soak --time 10m`, on 3 and on 4 nodes | 225,680 | Passed |
| 6c9524c | `--seed 4 soak --nodes 3 --time 1h` | 90,005 | Failure E, after 9 minutes |
| 6c9524c | `soak --time 8m`, with the punching cleaner and the copying one, both since removed | 174,169 | Passed; failure E |
| 6c9524c | `soak --time 10m --faults empty-disk,old-disk,damage,reboot,drain` | 105,428 | Passed |
| 69e0476 | Unsynced writes dropped 24 times, 12 of them on all nodes | 87,366 | Passed |
| 69e0476 | `--seed 4 soak --nodes 3 --time 45m` | 589,310 | Passed, with 321 faults |
| efa0255 | `--seed 1 soak --nodes 5 --time 44m` | 475,639 | Passed, with 293 faults |
| efa0255 | `--seed 8 soak --nodes 5 --time 20m`, with the faults that led up to F | 183,465 | Passed |
| cfd99d2 | `scenario`; `timings`; stalled disks and filled file systems | | Passed |
| cfd99d2 | Unsynced writes dropped 39 times, 20 of them on all nodes | 163,963 | Passed |
| cfd99d2 | `soak --time 12m`, on 5 and on 3 nodes | 432,893 | Passed |
| 4abf123 | `scenario` | | All twelve passed |
| 4abf123 | `soak --time 4m`, on 5 and on 3 nodes | 143,899 | Passed |
| 4abf123 | Unsynced writes dropped 24 times, 12 of them on all nodes | 106,734 | Passed |
