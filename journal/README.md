# The journal

Each entry records one decision: the problem, the options with their numbers, the choice, and the wrong guesses. An entry is of its
time, and so are its figures. [The manual](../README.md#documentation) describes the product as it is, and
[ARCHITECTURE.md](../ARCHITECTURE.md#terms) defines the terms. **Superseded** marks what no longer holds, and says what replaced it.

[`bugs/`](bugs/README.md) has an entry for each bug that was found in release 0.3.0 or since: how it showed, its cause, its fix and its test.
[The cost of the fixes](cost-of-the-fixes.md) times them. [The cost of format 5](cost-of-format-5.md) times the changes since, and [the cost of format 6](cost-of-format-6.md) the fixes that [that format](format-6.md) brought.

## The log and the disk

| Entry | Decision |
|---|---|
| [The log's layout](log-layout.md) | Headers go into a ring, and values into whatever blocks are free |
| [Cleanup](cleanup.md) | New values take dead values' blocks, so nothing has to be copied |
| [Drives](drives.md) | Cold values move to hard disks within a node. Dead space there is refilled, and files' lengths show what is old |
| [Threads and deadlines for drives](drive-threads.md) | How a hung drive is contained, and how gets, moves and scans share an arm |
| [Batching and holes](batching-and-holes.md) | How to spend a disk's operations. **Partly superseded** by [small records](small-records.md) |
| [Small records](small-records.md) | Shared blocks, joined holes, and sorting under traffic |
| [The time of a batch](batch-time.md) | Durable writes, and zeros ahead of the log |
| [One write for a batch](annexes.md) | Headers beside their blobs, and a pace for the log and the index |
| [Room for rows](room-for-rows.md) | An entry is charged what applying it writes, before it enters a log |
| [Pins](pins.md) | How a scan keeps its values from being written over |
| [Absent drives](absent-drives.md) | A node that lacks a drive is no whole copy of any range |
| [The index](index-library.md) | A manifest and merges of our own. **Partly superseded:** the tables are no longer `lsm-tree`'s; see [damage to the index](index-damage.md) |
| [Compression and deltas](compression.md) | The leader chooses a value's form, once. [Damaged bases](damaged-bases.md) adds to it |
| [Files that look random](zipped-files.md) | A sketch in the item finds their deltas. Unzipping them costs too much |
| [Edits and appends](edits.md) | The leader works out an edit, and it joins a tail in the key's item |
| [Encoding a put before it is forwarded](encoding-ahead.md) | A follower makes the delta, and the leader checks its base |
| [The CPU before the loop](front-end-cpu.md) | Connections keep threads that steal. A runtime for each gained nothing |
| [Many calls on one connection](shared-connections.md) | Frames of our own that carry HTTP's requests, at half the CPU of HTTP/2. The loop then sets the rate |
| [Large values](large-values.md) | Pieces and a manifest above the core, and collecting them without a clock. **Partly superseded** by [dirty bundles](dirty-bundles.md) |
| [The Python client](python-client.md) | A binding to the Rust client, and what forks ask of it |
| [Rules](rules.md) | How leaders know the rules for versions and expiry, and find what is due |
| [Copying rules](copied-rules.md) | One judge of whole tables, for restores and mirrors. **Partly superseded:** a copy now [gets the table whole](restore-as-a-copy.md) |
| [Replayed histories](replayed-histories.md) | How a restore writes kept versions without harm to their key's value. **Superseded** by the next |
| [A restore is one round of a copy](restore-as-a-copy.md) | The lock, standbys, and why no two histories are merged |
| [Passes that settle later](unsettled-passes.md) | A mirror's lag waits for expired keys and for held deletes. **Superseded** by [copies](copies.md) |
| [The closing archive](closing-archive.md) | A backup in parts ends with what changed meanwhile |
| [The time of expiry](time-of-expiry.md) | Expiry follows no leap of the clocks |
| [Expiry at copies](expiry-at-copies.md) | A mirror's target and a standby go on expiring. **Superseded** by [the lock](restore-as-a-copy.md#the-lock) |
| [The caveats of 0.5.0](caveats.md) | What became of each |
| [The last checks](last-checks.md) | What has run, and on which commit |
| [Checks of the fixes in 0.8.0](checks-of-0.8.md) | The same for that release, and its leads |
| [Holders](holders.md) | Several keys share a large value's pieces, so that a copy or a move writes none |
| [Dirty bundles](dirty-bundles.md) | An entry flags the bundle whose pieces it may leave unused, so that collectors walk no others |
| [Commands and rows](commands-and-rows.md) | One description of a command, and one walk over a key's rows |
| [Atomic batches](atomic-batches.md) | Staged keys, intents, and a commit that needs no clock |
| [Stamps](stamps.md) | Stamps and tombstones, and dating a put as it applies |
| [The change feed](change-feed.md) | A scan since a point: finding the changes, idle ranges, and waiting |
| [Shared blobs](shared-blobs.md) | Copies that write no value, and what damage does to their owners |
| [Kept versions](kept-versions.md) | Where a key's history lies, and how it keeps its blobs through a catch-up |
| [Incremental backups](incremental-backups.md) | Backups that cost what changed, and what they do once a point is gone |
| [Staged rows](staged-rows.md) | Where a copy keeps rows that nobody may see yet, and how a copied history keeps its source's size |
| [The mirror](mirror.md) | Tickets from the target keep many workers in order, with no clock. **Mostly superseded** by the next |
| [Copies](copies.md) | A mirror's target is locked, and installs its source's rows at a whole cut |
| [Two sites in the simulator](two-sites-in-the-simulator.md) | Each folder is listed after each write, so a promoted copy needs no model |
| [A model of two sites](model-of-two-sites.md) | Backups, restores and mirrors are tested together |
| [Purge](purge.md) | How deleted values are erased, and how a prefix is deleted |
| [The records of moves](records-of-moves.md) | How a node that is behind keeps a moved value, and a purge finds its old names |
| [Moved values and batches under `recover`](strays.md) | How a value that has lost both names gets one, and a torn batch is named |
| [Both parts of a batch](parts-of-a-batch.md) | How a survivor knows from its own disk that a move has arrived |
| [Formats](formats.md) | CBOR with numbered fields, and one active format for the cluster |
| [One earlier release](one-earlier-release.md) | Links only from format 4 on; older folders are raised at a full stop |
| [One earlier format](one-earlier-format.md) | Runs only formats 6 and 7, and tests the rest on samples from the real releases |

## Damage

| Entry | Decision |
|---|---|
| [Read errors](read-errors.md) | Which errors count as damage |
| [Damage to the index](index-damage.md) | Parity first, then salvage. **Partly superseded:** a row now [tells which of two values is later](given-up-nodes.md#merging-incomplete-copies) |
| [A salvage that fits in the reserve](salvage-in-the-reserve.md) | Sums in buckets find the few rows that have to be written |
| [Unseen damage](unseen-damage.md) | `verify` covers all that a restart needs, and deleted files are copied back |
| [Gaps](gaps.md) | A range stops when most of its journals have lost synced entries |
| [Damaged bases](damaged-bases.md) | A delta needs a base that every member has, or that a majority has just checked |
| [Waits for a disk or a leader](waits.md) | One wait for a read, which ends at a stall, and one call to a leader, which ends once that is deposed |

## Replication

| Entry | Decision |
|---|---|
| [The Raft library](raft-library.md) | The `raft` crate, never ticked. **Partly superseded:** doubt [no longer waits for every member](reboots.md), and is not enough without [the fence](fence.md) and [gaps](gaps.md) |
| [Founding](founding.md) | `oncekv init` tells a new node from an emptied one |
| [The fence](fence.md) | Incarnations shut out a disk that was replaced. **Partly superseded:** for disks that were given up, see [given-up nodes](given-up-nodes.md) |
| [Reboots](reboots.md) | Suspension and parking, so that a reboot doesn't wait for a dead node |
| [Retirement](retirement.md) | A committed entry bars a replaced folder once its successor is whole; what ranks could not do |
| [Keys first](keys-first.md) | A stand-in restores a range's third vote before its values are copied |
| [Silent deaths](silent-deaths.md) | A peer is probed only while it owes an answer. Followers replace a leader after 160 ms, unless it has often paused |
| [The arrival of stand-ins](arrival-of-stand-ins.md) | Their nodes lead less. Spreading them over 15 s left ranges open to a second death for longer |
| [Hedged reads](hedged-reads.md) | A get that a silent follower keeps waiting goes to the leader too |
| [What an idle node sends](idle-nodes.md) | It pings a few empty nodes at a time, and closes links that it doesn't use |
| [Vouching](vouching.md) | One command ends the wait for a machine that doesn't boot after a power cut |
| [Given-up nodes](given-up-nodes.md) | `recover` waits 65 s, and a node that was away for a minute asks before it takes part; what only the operator can vouch for |
| [Late changes](late-changes.md) | Changes expire by the cluster's time, and manifests are guarded |
| [Catch-up](catch-up.md) | A returning follower compares only the keys that changed |
| [Lagging followers](lagging-followers.md) | Writes wait for a follower that is 0.5 s behind. The older rule by bytes is [gone](back-pressure.md) |
| [Scans across ranges](scans-across-ranges.md) | One point in time, with no clock |
| [Peer links](peer-links.md) | Quick to heal, and never cut for being slow |
| [Owners in the node](node-owners.md) | Layers of owners, on one thread |
| [Shorter puts](shorter-puts.md) | Our clients send edits, not the stored delta; saves in a batch; expanded bases |
| [The loop](loop.md) | Why a node still has one, and what a put or an edit costs it |
| [Making the code easier to change](ease-of-change.md) | Status and requests leave `types`; derived timeouts, assertions and a quick check |
| [Back-pressure](back-pressure.md) | One rule for slow followers, and a reason for every wait |
| [Proving a disk old](old-disks.md) | A witness that is ahead, or a peer that has heard more, opens a gap |
| [A witness that a move leaves behind](old-witnesses.md) | A vouch for a disk that has moved waits, and a node with a witness asks for successors after a long absence |
| [Limits that are no bugs](limits.md) | Which known issues no system could fix, and the two that could be narrowed |

## Placement

| Entry | Decision |
|---|---|
| [Placement](placement.md) | Orders are decided when a range's leader reports. [Slow nodes](slow-nodes.md) adds to it. **Partly superseded** by [a first load](first-load.md) |
| [Lost zones](lost-zones.md) | When a repair waits for the operator, how full it may make a disk, and hot ranges meanwhile |
| [Losing a zone at the peak](zone-cut.md) | Separate machines in three zones, of which one is cut off under load |
| [Pacing](pacing.md) | Queues and copies follow the disk's measured speed. Its figures are of release 0.1.0, and **superseded** |
| [Copies from a late source](copy-windows.md) | A window for each peer, which grows while chunks spend their time there |
| [Catching up under load](catch-up-pace.md) | A node that is behind gets all spare speed, and leads nothing |
| [Repair in an hour](repair-pace.md) | Senders get slots by what they owe, receivers a third of their clients' writes, and peers are gathered afterwards |
| [The time left](estimates.md) | Leaders count the bytes that a member has missed |
| [The peak](peak.md) | Autosaves and edits on 24 and 120 machines, beside a replicator with no logic |
| [Where the time goes](where-the-time-goes.md) | The main job on 120 machines of eight cores, beside its limits. The machines mostly wait |
| [Twelve machines](twelve-machines.md) | The same at a tenth, after shared connections, saves as edits and quicker failover. The loop is the limit |
| [The target, on 120 machines](full-fleet.md) | It holds 400,000 saves a second beside a lost machine. A sudden load can leave some clients minutes behind |
| [The scheduler](scheduler.md) | What is refused in an overload, who goes next, how bulk work is paced, and a hand-over at a stall |
| [Large beside small](large-beside-small.md) | A burst of large values is spaced, and written in pieces ahead of its entries |
| [Rations](rations.md) | How an import or large values are kept out of the disks' queues |
| [Moves that end, and placement that rests](moves-and-rest.md) | A split goes before any move. Leaders move for a short strain, and replicas only for a lasting one |
| [A sudden load on 48 machines](sudden-load.md) | No client is late after 10 s at the target's rate. At twice that, some still stay behind |
| [A first load](first-load.md) | One range splits into many at once, and queues form in clients |
| [Hot values](hot-values.md) | Nodes and the client keep a much read value, and check only its version |
| [Brief keys](brief-keys.md) | A plain put can be sent again, and only a resend leaves a receipt |
| [Slow nodes](slow-nodes.md) | Each node is compared with the median, and a slow one loses work |
| [Status](status.md) | What `healthy` means, and how a repair is estimated |

## Front ends and commands

| Entry | Decision |
|---|---|
| [The front ends' memory](front-end-memory.md) | One budget for bodies, which slow clients can't keep. [Memory for peers](memory-for-peers.md) adds to it |
| [Memory for peers](memory-for-peers.md) | What a request makes other nodes keep is counted too; idle connections give way |
| [One receipt for a call](one-receipt-for-a-call.md) | The store judges S3's conditions and keeps its answers, also across an upgrade |
| [`AES256`](encryption.md) | A requirement of encrypted devices spreads as a format does |
| [Forms, tags and public reads](forms-tags-policies.md) | A form becomes a put, a change of tags is a put under the same id, and a policy says one thing |
| [Tokens](tokens.md) | A token's secret is an HMAC of its claims, so both APIs take it and nothing is stored |
| [Import](import.md) | It is a copy whose source speaks S3, so a node needs nothing new |
| [Usage and `top`](usage-and-top.md) | Usage is a scan, the busiest keys ride on reports, and placement judges a zone as one |
| [S3](s3-on-s3s.md) | How much to leave to the `s3s` crate |
| [Access keys](access-keys.md) | One table, copied to every node under a lease |
| [Verdicts](verdicts.md) | A node asks the members what became of a write whose leader died or stalled |
| [Unsynced commits](unsynced-commits.md) | A save doesn't wait for its leader's disk when both followers have it |
| [Silent nodes](silent-nodes.md) | The Rust client probes a quiet node beside another, and soon gives up on it |
| [Backups](backups.md) | Backups in parts, and since an earlier one |
| [Backups' limits](backup-limits.md) | What a restore refuses, and what a backup must carry |

## Checks and measurements

These record runs. [Performance](../docs/internals/benchmarks.md) and [Sizing](../docs/sizing.md) have the current figures.

| Entry | What it records |
|---|---|
| [CI](ci.md) | Where its half hour went, and what runs side by side now |
| [A short manual](manual.md) | What stayed with the users, what moved to the internals, and how lost facts were found |
| [The simulator](simulator.md) | Its design, and the bugs that it found |
| [The front ends in the simulator](front-ends-in-the-simulator.md) | A Tokio runtime for each simulated process, and what that found |
| [Checking the promises](promise-check.md) | Two checks of release 0.3.0 from outside, with their own clients and checkers, and what earlier checks found |
| [CPU](cpu.md) | What each stage of a request costs, what lowered that, and what is still over its budget |
| [Wake-ups](wake-ups.md) | Reads share their calls, an idle loop delivers its own effects, and requests gather only if asked to |
| [Small saves](small-saves.md) | What is left of their cost, and why the goals are missed. Many gets spread over connections |
| [Rooflines](rooflines.md) | Our code bounds the goals flat out, and wake-ups those at part load. Why an edit had become dearer |
| [What a value's bytes cost](cost-of-bytes.md) | Each change's gain for large values, with TLS and S3, and what is left |
| [The guided build](guided-build.md) | What a profile gains for each load |
| [A pool of huge pages](value-pool.md) | Large values and the disk's buffers share one stretch of memory, which shows no old byte |
| [One hash for three logs](one-hash.md) | The node that a value first reaches hashes it for all replicas |
| [Lending pages to the socket](lent-pages.md) | Plain links copy no large value, and a page stays as it is until its receiver has read it |
| [An autosave's CPU](autosave-cpu.md) | Its roofline, and why no one change comes near it |
| [Memory](memory.md) | Where a node's memory went; jemalloc; the bases get what the rest leaves |
| [Connections](connections.md) | What a request and a peer's message cost, and why the client keeps HTTP/1.1 |
| [Many keys](many-keys.md) | One node with 100 million keys |
| [Interface timings](interface-timings.md) | Each feature beside its physical limit in release 0.1.0, whose figures are **superseded**; and 0.3.0 beside 0.2.0 |
| [The baseline](baseline.md) | The first commit that ran as a cluster. Its figures are **superseded** |
| [A full node in 2 GiB](cold-index.md) | The loop leaves a cold index alone, and a key is looked up once |
| [A benchmark at full size](full-size.md) | Phantom values, and copies of one aged layout |
| [The fifth release's figures](fifth-release-figures.md) | The runs behind the manual of 0.5.0, beside 0.4.0 |
| [The cost of the fixes in 0.8.0](cost-of-the-fixes-in-0.8.md) | Documents, autosaves, small puts and gets beside 0.7.0. In the rig the nodes' CPU is within about 1%, and the client's is up to 6% more |
| [The seventh release's figures](seventh-release-figures.md) | The runs behind the manual of 0.7.0, beside 0.6.0, the first baseline and Ceph |
| [The third release's figures](third-release-figures.md) | The runs behind the manual of 0.3.0, beside 0.2.0 and etcd |
| [The second release's figures](second-release-figures.md) | Every run behind the manual of 0.2.0: also scans, interfaces, purges, large nodes and other stores. **Partly superseded** by [Performance](../docs/internals/benchmarks.md) |
| [The first release's figures](first-release-figures.md) | Every run behind the manual of 0.1.0. **Superseded** |
