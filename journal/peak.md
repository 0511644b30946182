# The peak, on 24 and 120 machines

## The problem

The target's peak is 400,000 saves a second on 120 nodes, which is 3,333 for each. Release 0.2.0 gave 58% of what a replicator with no
logic, the *floor*, gets on machines of four cores. The goals were 85% of the floor, 400,000 whole saves, and 800,000 edits.

## Runs

[Sizing](../docs/internals/scale.md#measured-on-separate-machines) has the method. Each group of rows shares its machines, and other groups' differ. Retransmissions
are those of the median and the worst client, over the whole run. CPU is the median node's, in cores.

| Nodes; clients | Build | Load | Saves a second, once level | The node's CPU; the machine's | Retransmissions |
|---|---|---|---|---|---|
| 24; 16 of four cores | The floor | 40 KB | 63,000 | | About 100 |
| | `5282af7` or just before, without link-time optimisation | Whole | 45,000 | 1.5; 3.0 | 367; 823 |
| | The same | Open loop, with faults | 31,000 | | 1,987; 53,157 |
| 24; 16 of eight cores | The floor | 40 KB; 300 bytes | 65,400; 115,800 | | About 500; 15 |
| | `4429df3` | Whole | 58,000 | 1.4; 3.0 | 222; 2,015 |
| | Release 0.2.0 | Whole | 51,000 | 1.4; 2.9 | 189; 760 |
| | `4429df3`, with one thread for connections | Whole | 57,000 | 1.4; 2.9 | 308; 1,635 |
| | `4429df3` | Edits | 102,000 | 1.6; 3.1 | 578; 2,171 |
| 120; 80 of four cores | The floor | 40 KB | 301,000 | | About 300 |
| | `4429df3`, with the 58 clients whose first load had passed | Whole | 236,000 | 1.2; 2.9 | 1,333; 2,482 |
| | The same, with all 80 | Open loop | 240,000 | 1.3; 3.0 | 4,191; 138,673 |
| | The same | Edits | 510,000 | 1.6; 3.0 | 628; 2,205 |
| 24; 16 of four cores | The floor | 40 KB; 300 bytes | 106,600; 266,800 | 0.3; 2.0 | 28; 322, and 0; 1 |
| | The floor, with nine nodes for each client | 40 KB | 120,100 | 0.3; 1.9 | 21; 534 |
| | `da76891`, without link-time optimisation, as below | Whole | 63,200 | 1.4; 2.9 | 212; 605 |
| | `602760e` | Whole | 66,000 | 1.4; 2.9 | 142; 298 |
| | The same | Open loop | 59,800 | 1.3; 2.9 | 315; 48,078 |
| | The same | Edits | 120,600 | 1.5; 3.0 | 333; 827 |
| 12; 8 of four cores | The floor | 40 KB | 67,700 | 0.3; 2.0 | 23; 64 |
| | `da76891` | Whole | 31,700 | 1.4; 2.9 | 216; 398 |

In the first two groups each client had `--load 300MB --sessions 5000` (400 MB in the first group), and ran for 35 s (60 s). So did the closed loops of the fourth. The others had `--load 100MB --sessions 2000`.

## What they show

- **The floor itself misses the peak on these machines**, at 2,500 to 2,700 saves a node. In every run the machines level off at three
  cores of four, of which the tunnels and the kernel take half.
- **We are at 89% of the floor on 24, and 80% on 120.** The release gave 78% on the same 24, not 58%: the floor was a third slower here than where that
  was measured. So most of the way to 85% is the machines, and our own gain is 14%. An autosave still costs 580 µs of CPU over its three replicas,
  against the release's 650.
- **That share does not carry over to other machines.** On the last two sets the floor was far quicker, and we had 62% and 47% of it. Our own
  rate was 2,400 to 2,750 saves a node on all three, so it is our CPU that limits us.
- **One thread for connections** had used a fifth less of their CPU over loopback. Here it gave no more saves and a worse p99, so the least stays two.
- **Edits nearly double the saves**, not more. They move the cost from compression to the loop and the index.

## Clients that fall behind

On 120 machines, 45 clients of 80 had a put p99 over 1 s for a whole open loop. On 12 machines that showed three causes.

| Cause | Whose | Evidence |
|---|---|---|
| The loop begins at full rate while the cluster is still spreading, and near the limit that backlog takes ten times as long to clear | The product's, and [mostly fixed](first-load.md) | At 29,100 saves a second, eight clients' p99 over the whole run was 0.9 to 5.9 s. After the fix, on other machines and at 31,200, it was 93 to 244 ms |
| A client with 512 requests open loses packets, which keeps it at 512 | The tunnel's, and the client's for not noticing. **Open** | On 24 machines one client stayed 2 to 3 s behind, with 14,736 TCP timeouts. In a closed loop of 128 it had 99 retransmissions |
| Each client has keys of its own, on about 11 ranges, so it gets the speed of a few nodes | The benchmark's, in part | The floor's slowest client falls from 88% of the median to 82% when it has only nine nodes. Ours gets 70% to 87% |

That open loop on 24 machines began on a cluster that was seconds old. Five more clients of 16 fell over a second behind as it spread, and caught up within 25 s.

The client's window is for each node, and a retransmission's 200 ms is under its threshold. One window over all nodes might end the second.

**Tried, and not kept: a node that answers later than the median leads less.** Its leaderships weighed up to twice as much, by its median answer over 10 s.
Two busy loops ran beside one node of 12, which answered in 55 ms against 20. One run each:

| | Without | With |
|---|---|---|
| Ranges that it led, in the closed loop and the open | 9; 7 | 6; 5 |
| Closed loop: saves a second, and the slowest client | 31,200, on machines that had just booted; 87% | 34,100; 71% |
| Open loop: put p99 over the whole run, in ms | 93 to 244 | 97 to 478 |

It did as meant, but no client was clearly better off.

## Release 0.2.0

Each node was a VM with four AMD EPYC cores and an uncapped disk, with `storage.capacity = "6GiB"` and `repair.after = "10s"`. Clients had
VMs of eight cores. All traffic went through tunnels, which took as much CPU as the node did, so a real network should give
more. Each figure is from one run at `2fea631`, or just before it for 3 and 12 machines. Every answer was checked, and none was wrong.

```sh
oncekv bench --endpoint http://HOST:7400 --size 8192 --sites 8 --load 300MB --workers 640 --duration 115s --exactly-once   # on each client
```

| Machines | Clients × workers | Puts of 8 KiB a second | Share of linear |
|---|---|---|---|
| 3 | 2 × 320 | 12,700 | |
| 12 | 2 × 1,280 | 46,000 | 91% |
| 120 | 16 × 640 | 262,000 | **52%** |

Release 0.1.0 gives the same on these machines. The goals are 800,000 and 85%. Among 120 nodes nearly every message is a packet of its own.

| On 120 machines, at full load | Goal | Result |
|---|---|---|
| `text-drafts`, from 32 × 200 workers | 400,000 saves a second, p99 under 50 ms | **180,000**, with a p99 of 90 ms |
| One machine is destroyed | No put over 2 s; p99 at most doubled | 1.7 s, and none failed; p99 stays at 63 ms. Three copies again in under 20 s, for about 150 MB |
| Five scans of the first 10 keys of everything | None fails; puts fall under 5% | None failed, in 0.2 to 0.7 s each; puts fell 3% |
| Ranges with a follower over 1.5 s behind | None | None in six looks of nine, and at most **12** of 1,780 |
| The slowest client, as a share of the median | 70% after 60 s | **47%**, and 71% after 105 s |
| First load of a new cluster, by 2,400 writers | No put over 3 s | 1.4 s |
| The same by 10,240 writers, on three nodes that share four cores with them | No failure, and no put over 3 s | None failed; the slowest took **4.9 s** |

[Lagging followers](lagging-followers.md) has those runs.
