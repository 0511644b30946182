# The simulator, and what it found

## The problem

The promises have to hold under overlapping faults that a test on real processes meets once in hours. The node does no I/O and reads no clock, so the same code can run against a simulated world.

## Choices

- **Our own agenda, not an async runtime's simulator.** The node already takes events and gives effects, so the world is one ordered map of what happens next. Messages really are encoded and decoded.
- **A disk job changes nothing until it ends.** A crash does none, some or all of each job under way, and leaves that unsynced. A later power cut then loses or tears it. That covers `kill -9` followed by a reboot.
- **Clients arrive on a timer**, whether or not earlier ones were answered. Clients that wait would all be stuck on the first range without a leader, just when load matters most.
- **Each run uses a random part of the faults**, and settings a thousand times smaller than the defaults.
- **Stories, not pinned seeds.** Any change to the node sends a seed down another path.

## Wrong guesses

- **That faults alone would exercise merges.** Placement is careful, and only 16 of 287 runs had one. Settings meant to provoke them gave 95 of 1,000. Adding random orders to placement's, which must be safe anyway, gave 509 of 1,500.
- **That progress after all faults have ended is enough.** It can't see a range that waits for one particular node. Runs in which one node stays away found three such waits in their first 600 seeds.
- **That history checks would catch lost values.** A node that loses a value by its own mistake repairs it from a peer, and clients see nothing. Hence the check that a node with a sound disk never finds damage. It is what catches a pointer that is moved blindly.
- **That Porcupine could take the histories as they are.** It hung on 2 of the first 12 seeds. Writes in doubt were already resolved before the search, but a burst of concurrent writes to one key still made it try every subset. Interchangeable steps now take turns, and a put with only concurrent reads counts as one step.
- **That a power cut can undo any unsynced punch or removal.** The simulated disk then held more than its size. A file system reuses space only once its release is durable.

## Bugs found

The first bug in this table lost an acknowledged value, in one of the first 25,000 seeds. The others cost availability or space, and the one about a merge left acknowledged writes out of reach.

| What happened | Fix |
|---|---|
| A value was on the leader, damaged, and in one follower's log. That follower then had to copy the range, and dropped the entry with the last intact copy | A copy first saves the values of the entries that it replaces |
| The status counted the cluster's own records as keys | Leave the system range out |
| After reboots, a learner's uncommitted entry became the voters' floor, and none could stand | A learner reports only what is committed |
| The same if the only holder of such an entry then lost its disk (by reasoning, then a story) | A replica below its floor with no leader asks again. The floor never sinks below a reported commit |
| A replica in doubt kept asking a member that its own log had since removed | It follows later descriptors |
| A removed replica was alone in knowing that its removal had committed, and the rest waited for it | It answers that it is gone, which counts only for a member that doesn't vote |
| The only copy of an uncommitted value was damaged. Its holder could not replicate it, and nobody else could lead | It sends what comes before, reports its log as ending there, and disowns the entry once all others say that they lack it |
| A move waited for a dead voter to keep up, and so blocked its repair | The move is given up |
| A drain left ranges with two copies, as repair had nowhere else to go | Repair uses a draining node as a last resort |
| A replica that lacked a merge's upper range acknowledged the merge and later writes, then had to copy. With the leader's disk lost, it held those writes and could not hand them on | It acknowledges a merge only if it can apply it |
| An absorbed range was kept for ever if its neighbour split again at the same key | Keep it only while the neighbour is absorbing it, or behind |
| A merge kept its upper range frozen for 3 s whenever a member was down | Half a second, which the rule above made safe |
| A resignation overtook the leader's last entries, and followers then waited 30 s for it | A term whose leader has resigned stays vacant, and the resignation is repeated |
| A leader that stood aside was re-elected at once by the others' first request for votes | It may not stand for the whole pause |
| A copy waited 15 s on a peer whose disk had stalled | The peer refuses once it is stalled |
| Followers waited for room that nothing could free, and stopped reading the log | Such a wait ends as "no room" |
| A checkpoint outgrew the file system's free space, and only a checkpoint could free any | Start one at a quarter of the free space |
| A range that could not commit filled its disks with uncommitted puts, and then never could | Unapplied entries count against the room for puts |
| An idle node emptied a sparse file into a new one, which was just as sparse, five times a second for ever. One story showed it at its 34th seed; a check for it then failed 11 of 20 runs | A sparse file is emptied only into a sorted file that is begun, or together with another |
| Frozen replicas began needless copies, so that two of three could not apply a merge that they had acknowledged. The third did not know that it had committed, and had nobody to commit with | A frozen replica never copies. A leader learns commits from followers that are catching up |
| A replica was dropped with an entry on its way to the disk, and the node rejoined the range. After a power cut, replay gave the entry to the new, empty replica, and the node panicked at every start. One seed in 50,000 | A replica that has never been whole starts with no entries |
| A leader had forgotten that a split was committed. Its followers already held the new range, so they could not copy the old one, nor help to commit | It takes the commit from what peers have testified, or from the new range's existence |

A further run of 100,000, on 107d480, had one failure, seed 60283: placement moved one range round three nodes for ever.
Each target had room for its values but not for their padding, became full, and shed the range again. Moves that are
not urgent now allow for padding. That changes the seed's course, so its passing now proves little.

## A loss that no seed showed

A follower that copied a range which had split meanwhile could not know which version the other half wanted, so it played the puts in its log as if they had committed. One that never had could displace the last intact copy of the acknowledged value. An uncommitted delete, or a retry that a receipt had voided, could do the same. This was found by reading, and a story then lost the value at its first seed.

Playing only committed entries would not do: the follower doesn't know which those are. So nothing is guessed now. Storage keeps the value of every entry that is dropped unapplied, as a spare. A spare goes only to a key that waits for just its version, and is given up once the key has a whole replica here, or belongs elsewhere. That also covers entries dropped while a node opens, which were not saved before.

## The last intact copy, again

Seed 705, on a commit that changed only the pacing of copies, lost two acknowledged values. Each was on two nodes. One node's copy was damaged; the other node was paused for longer than `repair.after`, was replaced, came back, and deleted its keys. 100,000 seeds had passed with this fault in the code.

| Option | Verdict |
|---|---|
| Don't replace a silent voter while values are missing | The damage may not have been found yet, and a dead voter would then block repair for good |
| The returning node asks the leader whether all is well | The leader's view of its followers is up to a beat old |
| It asks the voters themselves, and needs two to say that they lack nothing | Chosen. One of them may have damage that it doesn't know of, but not both. A voter that says no also asks that node for what it lacks |

The cost is one round trip before a moved range's space is freed. While a value has no copy at all, former members keep that range's space.

Three of the losses so far needed damage on one node beside a long absence of another, which random decks seldom draw. So one run in eight now has just that. Its first 3,000 seeds found a range that could elect nobody: of two voters, one had a damaged tail and the other only the start of it. The first gave way only if nobody had its first damaged entry. It now votes for anyone who has the best log of the others. Seed 313063 then showed the mirror image, with a learner ahead of the second voter, and with it the common cause: the leader took the end of its log from whichever member it happened to feed first. Only voters count for that now. In seed 503659 the entries before the damaged one were lost on their way, and their holder never stood again to resend them. It now does, until someone has them.

## Forced recovery

The simulator had never forced a range. Its first 600 runs that did had 23 failures, none of them an unannounced loss.

| What happened | Fix |
|---|---|
| A crash between the new replica's first vote and its checkpoint left the system range with no copy (a story; the reason for these runs) | A forced replica writes and says nothing until its checkpoint is durable |
| The kept log held a split. Forcing applied it, and left the upper half unrecovered | The new range has exactly the span of the preview |
| The old leader had survived with a learner, whose copy was chosen. It refused for ever, as it had a leader | A leader counts only if entries commit |
| A kept copy lacked values that later writes had replaced. The range stayed degraded, and could not move | Those keys are removed, and logged |
| All holders of the system range were gone and the rest had restarted, so nobody knew of it | The preview always has it |
| The preview saw only replicas without a leader, so with placement down an old copy could be forced over a live range (by reading) | It lists all replicas |

53 of 4,000 such runs still needed a second `recover` after the replacement nodes have started.

## Why runs need an operator

16.7% of runs used to end with an empty node started under a dead one's name. The rule was too generous: it applied after any death in a cluster that was not healthy, and so could have hidden a failure to heal. Now the cluster gets 30 s, and the operator steps in only if a replica is waiting for that very node.

Of 5,000 runs, 372 then had a dead voter beside a rebooted one. That wait is needed: the rebooted node may be an old copy that has forgotten a write which only the dead one shared. 7 waited for a dead learner or retired voter. It could be ended by having each voter testify that its log holds no change of members, but that adds a case to the rule that safety rests on, and was left. No run was stuck for any other reason.

## Failures known from other stores

Reports about other stores gave 29 kinds of failure. The stories cover those of cleanup, catch-up, lost disks, damage, stalls, retries and scans. Awkward keys and chunked uploads are in the front ends' tests. Two are only partly tests, since the simulator has no clock for work and no heap limit: latency as a bucket grows a hundredfold is in [many-keys.md](many-keys.md), and for a throttled follower the story bounds the bytes in flight, not the process's memory. The stories added for these found no fault.

## Two failures of the checks themselves

On 942d6bf, 99,999 of seeds 0 to 99,999 passed. Seed 61824 ran out of time in Porcupine's search: one key had dozens of deletes at once, more than there were queues for them to take turns in. With 32 queues its history proved linearizable in 30 s. Counting a delete that needs an absent key as a read of absence brought that to 1.4 s. All 100,000 then passed on 5825b18, which has the same product code.

On d9389d8, seed 87738 made the simulator's own copy of `recover` panic: a tenth of a second after the system range had begun empty, the status listed no node as up. The command refuses then, and now the copy does too. All 100,000 passed on 31a5e08.

## A stale read after `recover`

Seed 173 on f6c76b4 gave a wrong answer, in one run of 3,000; 25,000 seeds on 21c7221 did not. Two disks that had been given up started together, asked their peers, and rightly heard that all their ranges had been forced. But one range was about to be absorbed by its lower neighbour, and such a replica is kept, as the merge needs its keys. For a tick or two the pair were its majority, and served an old value.

| Option | Verdict |
|---|---|
| Remove replicas until none is left to remove | Mends this seed, but not a lower neighbour that is alive and merely behind |
| Never keep a replica whose heir's generation has leapt | A true merge into a once-forced range leaps too, and its followers would all lose their copies |
| Keep it, but let it take no part | Chosen. A merge needs only its keys and its log |

Reading showed a relative. The route table drops a whole route when a later one overlaps any of it, so the heir's route could be refused, and the old replica never found obsolete. Answers are now held against the replicas directly. Each of the two has a story that gives a stale read without the fix.

The first version of that fix made a node spin in one seed of 3,000: a scan claimed such a replica's keys by one test, failed to confirm them by another, and tried again without waiting. Both now use the same one.

## Four that never became healthy

| Seed | What happened | Fix |
|---|---|---|
| 462 on 21c7221, 3649 on bd9c3c8 | A nearly full node was healthy, and then turned full with no put, in seed 462 by 124 bytes. The status was right, and the check wrong to demand health before it would count keys | Counts are compared if a full node is the only complaint. The cluster must be healthy once keys have been deleted, which was not checked before. Deleting first would have left nothing to count |
| 2628 | A second machine took a name, and its predecessor spoke to a third node once more. Placement names an address only once, so that node kept the old one for good | A silent peer is sought at both addresses in turn. Going back to placement's alone would fail while placement is the one that is behind |
| 4051 | Beside a suspended voter, an incomplete replica with the longer log denied its vote to the only whole one, which had no floor and so asked for no relay | Any whole replica without a leader asks |
| 16067 | A checkpoint failed for lack of space. A later request lowered the wanted number, and a copied replica waited for a checkpoint that the idle node never made | The number only rises |

The first two seeds pass with only the check changed, on their own commits. The last three faults each have a test of their own, since a seed's course moves with the source.

## What is left

- Several bugs each showed in about one seed of 25,000 to 100,000, and one only after 100,000 had passed. Clean seeds don't rule out others like them.
- Those that lost data, stranded it or stopped a node each have a story that fails without the fix. Most of those about space, and seed 60283's loop of moves, are covered only by random runs.

## Seed 80347

At 06c6900, one seed of 100,000 ended unhealthy. A split's upper half had not had a leader yet when one of its nodes rebooted and another died, which
is [the known window](reboots.md). Only leaders reported ranges, so placement saw a gap, and excused it as a fresh split. The status was healthy, and so the run
skipped the operator's step. We had blamed placement's count of the dead node's replicas, which was wrong too, but was not the cause.

Giving a gap its parent's members would have been a guess, which a new coordinator can't make. So members report the ranges that have no leader.

## Three of 100,000 on 4429df3

| Seed | What happened | Fix |
|---|---|---|
| 50814 | Files with holes were replaced by files with none, which filled the file system. The node then failed at every start: it can't open without a checkpoint, and it gave dead blocks back only once it was running | A store that opens with under half of its index's reserve free first punches out dead blocks. It spares the blobs that the journal names, and does nothing beside a salvage |
| 30576 | Two members were silent, the third was dead, and so was a former keeper. Their warning named only the member. Once that had been replaced they waited for the keeper, and never said so | They name every node that they will need, and repeat the warning each minute. The wait itself is right |
| 35366 | A nearly full node was healthy in one status. In the next, 7 ms later, it had removed a file, whose space counted neither as its own nor as free until the next tick. Sorting then left it full for good, with no put | The store asks for the file system's free space after each change in a file's size |

In seed 35366 the check was wrong too, as in seed 462. It deleted no keys since it had seen health, and then demanded health again. For a while the second look
accepted a full node as the only complaint. It demands health again, since the seed passes with the product's fix alone.

On 4429df3, each seed passes with the fixes to the product and the old check, and 35366 also with the new check alone. The other two still fail with that.
Each fix has a story that fails without it.

Writing the story of seed 30576 showed a gap, which [has since been closed](given-up-nodes.md#when-the-nodes-have-changed). If the two members are also in doubt, their inquiry makes a replica on the empty node
that replaces the third. That node has never heard of the former keeper, so it doesn't wait for it, and its answer then ends the wait of the other two.
This matters only if `recover` was run on that keeper meanwhile.

## Seed 10578

On fd8cc3f, one seed of 100,000 left a range with no whole replica, within the fault model. A leader committed a split with one follower, which never heard of the commit.
The other was behind, and copied the lower half. The leader's disk was then lost. The copier led the lower half with a log that began after the split, so the first follower
copied too, and dropped the last log that could make the upper half. Its acknowledged writes were out of reach without `recover`.

A follower now commits a split in its log before a copy shrinks its range, if it has proof: the snapshot is a later entry of the same term, or the new range's route exists.
Each copier asks its leader for that route.

The first fix left one order of events: the copy is made in a later term than the split, and the copier then restarts and forgets the route. Applying the split
without proof could revive an entry that never committed. So a copier now stores the routes that it passes over, until it hears of later ones.
Both stories may now pass by the route alone, so the proof by the term has no test of its own.

The stories also showed that a candidate which hears no answers in one range can put off the others' election for as long as that lasts. A node that hears nobody
doesn't stand, so it takes loss that hits one range only. Putting an election off only once for each candidate and term would end that. It is not built.

## What the runs covered

Of seeds 0 to 99,999, all but one pass on commit 06c6900, and none gives a wrong answer. The cause of that one is [fixed](#seed-80347).

A run covers 25 simulated seconds on average, and 14 threads of a busy 32-core machine do 64 runs a second. Those figures and this table are from `--first 2500 --seeds 17500` on be76864, which also prints the other events.

| Event | Share of runs |
|---|---|
| A split | 62% |
| A merge | 27% |
| A move | 37% |
| Catch-up by copying | 96% |
| A write into dead blocks | 99% |
| Values rewritten by cleanup | 83% |
| A get of a delta | 60% |
| A damaged value found | 21% |
| A damaged index salvaged | 5% |
| A put refused for lack of space | 14% |
| A write with an unknown outcome | 90% |
| A suspended voter | 17% |
| A death repaired unaided | 8% |
| An operator replacing a dead node | 5% |
| A disk that `recover` gave up, and that starts again | 5% |

## Planted bugs

All 36 were caught before release 0.4.0. The seeds are of the commits around `c213a9a`, as the run took some time.
`recover-drops-a-key` first had to be mended: a new check in `recover` had made it harmless. `false alarm` is a node that stops because it has met two histories.

| Bug | First failing seed | Caught by |
|---|---|---|
| `acknowledge-before-sync` | 169 | `false alarm` |
| `read-without-quorum` | 2 | `false alarm` |
| `move-pointer-blindly` | 0 | `not verified` |
| `free-a-shared-block` | 3 | An assertion |
| `free-before-checkpoint` | 0 | `audit` |
| `checkpoint-forgets-annex` | 478 | `not healthy` |
| `header-in-an-unnamed-annex` | 2 | `not verified` |
| `trust-a-torn-batch` | 18 | `own damage` |
| `vote-from-old-disk` | 10 | `false alarm` |
| `no-fence` | 2 | `false alarm` |
| `empty-without-gap` | 52 | `StaleRead` |
| `trust-a-sole-voter` | 138 | `false alarm` |
| `revive-given-up-range` | 317 | `false alarm` |
| `take-silence-for-permission` | 817 | `false alarm` |
| `read-past-the-fence` | 896 | `LostWrite` |
| `scan-at-different-moments` | 22 | `ScanNotOnePoint` |
| `scan-under-deposed-leader` | 154 | `StaleRead` |
| `free-the-base` | 0 | `not healthy` |
| `apply-delta-without-base` | 448 | `not healthy` |
| `apply-edit-to-any-version` | 14 | `NotLinearizable` |
| `round-forgets-an-edit` | 4 | `NotLinearizable` |
| `ship-no-base` | 0 | `not verified` |
| `delta-before-its-base-has-spread` | 15 | `no service` |
| `merge-by-the-clock` | 121 | `StaleRead` |
| `recover-drops-a-key` | 121 | `LostWrite` |
| `verify-only-values` | 27 | `not healthy` |
| `verify-without-checkpoint` | 38 | `not healthy` |
| `trust-open-handles` | 75 | `not healthy` |
| `verify-cached-index` | 27 | `not healthy` |
| `trust-salvaged-keys` | 34 | `replicas differ` |
| `overlook-a-changed-key` | 1 | `StaleRead` |
| `take-a-change-from-before-a-pause` | 371 | `AppliedTwice` |
| `propose-an-expired-change` | 300 | `NotLinearizable` |
| `overlook-small-leaps` | 1164 | `AppliedTwice` |
| `call-a-late-deletion-unapplied` | 383 | `LostWrite` |
| `flush-past-a-guard` | 27 | `late write` |

## An excuse that never ended

One flag let a node exit after damage to its index, a failed sync or a full file system, and nothing cleared it. So `unprovoked exit` checked
nothing more on that node. Now a salvage is allowed only while the index is damaged. The other two excuses end with the first start after
the fault, or before the run's last checks. When it was made, the stricter rule found nothing in seeds 0 to 6,999, or in the stories.

## A founder that the status did not miss

`status_and_verify_notice_a_dead_node` failed once in a busy run, and a few hundred repeats did not show it again. Its logs had the node
killed 0.4 s after its start. A story that kills a founder every 10 ms of a cluster's first 1.5 s showed a cause at once: in the first
0.25 s the founder has no record, placement has no name for it, and the status said HEALTHY for the other two. The failed run did not print
its status, so it may instead have met a second fault, found by reading: a node whose registration was under way was not asked for a report.

The first fix added such founders to placement's list of records. That was wrong: when repair took one out of the system range, placement
took it for forgotten, and it could never return (`a_founder_that_hangs_before_it_has_a_record_can_return`). The name now comes from
the node's peers, and only the status uses it.

## Seed 53953

On 3f4fc9c this was the one seed of 100,000 that failed: [a node with a damaged index could not start](bugs/start-with-kept-blocks-on-a-full-disk.md)
on a disk that files of zeros had filled.

## 100,000 seeds on `fd585eb`

Of seeds 0 to 99,999, all but seven passed, and none gave a wrong answer. The seven had [one cause](bugs/leader-gives-way-too-soon.md).

Seed 1115 had once failed as `never quiet`, on a build whose source was not kept, and passed when it was replayed on the next. About 20,000 of these runs
had that check, as did 2,200 earlier ones with small disks, and none failed it. So it is no longer listed as a known issue, though its cause was never found.

## Seed 66706 on `1d6ec518`

Of about 79,000 seeds, this one failed, as `AppliedTwice`: see [its entry](bugs/absence-without-a-leap.md). A log of the time in each ping and pong showed the cause.
