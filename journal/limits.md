# Limits that are no bugs

**Partly superseded:** six of these arguments were wrong, and one was still too wide. See [the corrections](#corrections). The later ones were [checked again by someone else](#checked-again-by-someone-else), which refuted some of those too.

Fifteen known issues were said to be beyond any system. A list of bugs that can never shrink hides those that can, so we checked each argument. The test: are there two
histories in which every node that must act has seen the same, and which need different answers? Where there are, the limit is stated once in the manual, with what to do, and
its expected failure is gone.

| Issue | The two histories | Verdict |
|---|---|---|
| Two old disks, after reboots | Copies; or a power cut | **Held only if nobody who is up has heard either disk since.** Usually the third replica has. [Fixed](old-disks.md) for that |
| A snapshot with memory | The node went back; or it hung, and the third died | **The same.** The old case had the third replica down from before the snapshot, which hid that. [Fixed](old-disks.md) where a peer has heard it. A hypervisor's signal comes after the process has resumed, or needs a kernel that few have |
| An old copy of a lone node, with settings that name nobody | A copy behind a cut; or a single node that rebooted | Holds. With others named, it waits |
| `recover` gives up a pair that runs, out of everyone's reach | The pair sees one dead node and must serve. The third sees two, and `recover` must work | Holds. A lease from the third would stop the pair whenever it dies |
| `recover` on a forgotten folder | The folder never heard of that; or the others are really gone | Holds |
| A sole replica loses its last entry and that entry's mark | That; or a power cut tore the write before it was acknowledged | Holds. A third place would cost a sync and move the line. With the witness, or a peer that heard the batch, it is seen |
| Objects dated by a fast clock | The leader is fast; or the client is slow | Holds. Showing an earlier date made `mc rm --older-than` delete new objects |
| A retry with no id | A retry; or a second run of the program, which must apply | Holds |
| A first attempt that a proxy sends twice | That; or a forked worker's call, with the same bytes | Holds |
| An attempt with no date that is held for over five minutes | That; or a new call that uses its key again | Holds, for receipts of any finite life |
| An SDK's retry that is signed late and then held | That; or a retry whose first attempt never arrived | Holds. It says nothing of its first attempt's time. Longer receipts only move the line, and refusing old retries fails clients whose clocks are slow |
| A forgotten half shows metrics to a revoked key | [They are cut off; or the others died](bugs/forgotten-half-serves-revoked-key.md) | Holds. No value is at stake |
| A parked node waits for its trustee | [The trustee is dead; or it is cut off, and will vouch for a copy](bugs/parked-waits-for-trustee.md) | Holds, as the price of parking. It loses nothing |
| Two that reboot together wait for a dead third | It is dead; or `recover` ran on it meanwhile, and the clocks are wrong | Holds while no clock may decide. It loses nothing |
| A start with a fast clock costs others one 503 | [That; or the running node was frozen](bugs/fast-clock-at-a-start.md) | Holds. It loses nothing |

So two of the arguments were too wide. Both said that *the node* can't tell, and forgot to ask who else could.

## Corrections

The next round's opening check went through the arguments again, and showed six of them wrong, and the first still too wide, on the real programs. Most had forgotten that a refusal is right in both histories.

| Issue | What the argument missed |
|---|---|
| Two old disks, after reboots | In five more cases a peer had heard the disks, and forgot it or was not asked. It holds only if no surviving node has heard either |
| An old copy of a lone node | The copy can't tell. But the cluster knew of those settings as it grew, and could have refused |
| Objects dated by a fast clock | The peers can tell one fast clock. It holds for a slow client, or if most clocks are fast |
| A first attempt that a proxy sends twice | A 504 is right in both. It holds only for a proxy that adds no header |
| A retry that is signed late and then held | Longer receipts move the line from the network to the client, which can keep to it |
| A forgotten half and a revoked key | A 503 is right in both |
| Two that reboot together | Where one node is too few to run `recover`, the nodes that stayed up can tell. It holds for up to four nodes |

## A node that had long been silent

Two nodes that reboot together [wait for every node](bugs/proof-at-a-stranger-comes-too-late.md), but for one that both disks know as long silent, and that nobody who answers has heard since. Call it x.

| History | The right answer |
|---|---|
| x died a week ago. n1 and n2 reboot together | Serve. Only reboots have happened, and the range has its majority |
| x is silent, and the disks of n1 and n2 are copied. All other nodes lose touch with those two. x returns to them alone, hears them acknowledge a put, and falls silent again. Both start on their copies | Refuse |

Every node that is up has the same disk in both. A refusal is safe in both, so this is a choice. It would have two reboots stop a range whenever any node of the cluster is dead, which is within
the fault model. The second history is beyond it, and with x left out it loses the put under any rule.

So unlike the others, this one has a fix, at that price. It is also wider than the table suggests. *Long* is 50 s, and x need not be dead: the two wait only 2 s for it.
In a cluster of four, "all other nodes" is just the range's third.

We tried that fix: `judges` then passes over nobody. The expected failure passes, and three stories of service beside one dead node fail. After a power cut of all, or two reboots together, ranges wait for
an operator. **Superseded:** all strangers now get [the same 20 s](bugs/long-silent-node-is-passed-over.md).

## Two old disks whose only witness stays away

x is no voter of the range.

| History | The right answer |
|---|---|
| x is dead. n1 and n2 reboot together | Serve. Only a crash and reboots have happened, and the range has all its replicas |
| n3 is down. n1 and n2 acknowledge a put, and only x hears their disks after that. x falls silent, n1 and n2 reboot onto copies, and n3 returns | Refuse |

Until x answers, every node that is up has the same disk in both. A refusal is safe in both, so any bound on the wait loses the put if x stays away for longer. With no bound, one dead machine stops every range
after a power cut, which is within the fault model. The second history has two old disks in one range, which is beyond it. So the bound stays, at 20 s.

**Checked again by someone else: holds, as a choice.** The first row must have n3 down for as long as the second does, or n3 could tell them apart. That is still within the model, and a power cut of all is such a history.
Release 0.6.0 chose the other way for a node that had only just fallen silent. It then stopped all ranges of a cluster that had lost one machine in a power cut, though each had its majority.
We looked for a bound that depends on what the disks know. But the copies may be from any moment, so they know just what they would after a power cut at that moment. To store each disk's progress on other nodes
only adds witnesses, and the second history is that in which all of those are away.

## Clocks and dates

| Issue | The two histories | Our first verdict |
|---|---|---|
| `rule accept-clocks` expires keys early, if the clocks missed one outage and were set right during a second reboot of all | The first outage took a day that the clocks missed, and the second a minute; or the first took a minute, and the second a day | Holds. Every disk and clock is the same in both. Nothing goes early unless an admin gives the command, and refusing it after two reboots would leave every expiry late for good |
| After all disks are put back to copies, an undone value's date passes for the value before it | That; or a power cut, and a client that names a time at which it read the present value | Holds. The first needs 200 and the second 304. Each says whether the key has changed, so neither is a refusal. A client that sends ETags is safe. [After `recover`](bugs/date-passes-after-recover.md) the nodes know, and that is fixed |

**Neither verdict holds.** A refusal is right in both histories: `--early` exists, and a needless 200 or 412 is safe. [The first](bugs/accepted-outage-hides-slow-clocks.md) and [the second](bugs/date-passes-after-recover.md) now refuse.

One history is left: clocks that have been slow ever since the founding or the last acceptance, and are set right during the first reboot of all. It looks just like right clocks and a longer outage, which is
the one history that the plain command is for. To refuse it is to remove that command, and leave only `--early`.

**Checked again by someone else: holds.** Late expiry is safe in both histories, and is what happens with no command. We tried to think of a command that is safe too: one that ends the lag only for keys which are put after it.
But the earlier keys are the ones that it is run for, and one range would need two clocks. The manual for users had left this condition out, and now has it.

## A vouch for a disk that has moved, beside a node that is only cut off

The second row of the first table said that a disk which goes back with its witness has no fix. That spoke of a snapshot with memory, and [missed a witness that a move leaves behind](old-witnesses.md). That is fixed,
but for one history, in which the operator's word is now untrue.

| History | The right answer |
|---|---|
| n1 and n2 crash, and stay down for two minutes. n1 starts again, with its witness. n3 has run all the while, and heard neither | Serve. Only crashes have happened, and the range has its majority |
| n3 is cut off, and n1 moves. An operator vouches, and n1 and n2 commit a put. n2 crashes, n1 goes back to its disk and machine from before the move, and reaches n3 | Refuse |

n1 and n3 have the same disks, memory and clocks in both. A refusal is safe in both, but breaks the promise that two of three serve, with nothing but crashes. The second needs an operator's command. So that command has the
condition instead, as `recover` does: for a disk that has moved, the missing nodes must be stopped. It checks that as far as it can, by calling their addresses for clients.

**Checked again by someone else: holds.** It takes an untrue statement, a copy of the disk that fits a witness on a machine which has not rebooted, and a crash, all at once. We tried three ways round it:

| Way | Why not |
|---|---|
| n3 counts a minute in which it hears neither fellow as a long absence | That is the refusal: the first history then waits for n2 |
| n1 also asks the nodes outside the range | Any that has heard the moved disk says so at its first ping. To wait for all of them has one dead node stop the first history, and a cluster of three has none |
| The vouch takes n3 out of the range | n3 hears of that no sooner than of the vouch |

## Fast clocks that are set back beside a rollback

| History | The right answer |
|---|---|
| All nodes stop at noon, and start at 12:01. At 12:10 a client names 12:05, when it read the present value | The date passes |
| All disks are copied at noon. The clocks leap five minutes ahead, a put is dated 12:05, and a client reads it. The disks go back, the clocks are set right, and at 12:10 that client names 12:05 | It fails |

The disks and clocks are the same in both. A refusal is safe in both, but then no date other than an object's own could ever pass for an object from before a restart, and `If-Unmodified-Since` with the present would always fail.
The second history needs old copies of all disks or `recover`, which are beyond the fault model.

The same goes for a date that a client gave the undone value, if it is that of the value before. A client [can give none that lies ahead](bugs/date-passes-after-recover.md). But one that fast clocks have left, or that a client
gave before format 7, stays with its value, also in a mirror or an exact restore. If a rollback undoes that copy of it, the second history is the same. To give the copy another date would break the promise that it has its source's.

**Checked again by someone else: narrowed.** The table holds, but the expected failure told another history. Its nodes *started* with the fast clocks, which were set back only later, and so they had seen the undone date pass.
A range that had no write in between then worked out the end of its blind span by the corrected clocks. [That is fixed](bugs/idle-range-forgets-a-fast-start.md), and the table's history has a story of its own. The limit now needs the clocks
to be set back before the ranges serve again, or in their first tick. A disk that has an entry from the leap shows that there was one, but not how long it lasted, so any span that it gave would be a guess.

## A rule that a leap has dated, where only dates are known

All clocks are a day fast on Monday, and are set right. A put in that time is dated Tuesday at 13:00. A rule of expiry is set next, and so is [dated just after that](bugs/rule-dated-ahead-after-a-leap.md).
An archive has another value, dated Tuesday at noon.

| History | The right answer |
|---|---|
| It was put in the leap too, before the rule | It stays |
| It was put on Tuesday at noon, under the rule | It expires |

The source tells them apart by the value's serial. An archive from before format 7 has none, and its rule has only that one date, so nothing in it says which history was true. A restore can't ask the source, which may be gone.
To expire the value loses data in the first history. To refuse the restore loses all of it in both. So the value stays, which costs only space and time. The history needs most clocks to be wrong, which is beyond the fault model.

The same goes for any archive, if the rule didn't cover the value at its source: it was set after the backup, on another prefix, or in another cluster. The source then had no verdict to save.
What is put after the restore expires in all these cases.

**Checked again by someone else: holds.** We tried the archive's own time, and a second date in the rule, for when it was really set. Neither parts two values that both lie between that and the rule's date, in an archive from after Tuesday.
The value stays, so nothing is lost and no answer is wrong.

## A delete beside a full node and a dead one

One replica has no room to catch up, and a second node dies. A delete can then be stored on one disk only: the full replica can take no entry before it has the earlier ones. To acknowledge it would break the
first promise, since that one disk may fail next. The two faults together leave no majority that can store anything, so the refusal is right. Reads go on.

**Checked again by someone else: refuted.** Raft needs the earlier entries only to be *committed*, and not to be on that disk. The full replica could move its log to the leader's snapshot, and keep later entries in its reserve without applying them.
[The bug's own entry](bugs/partial-copy-and-a-dead-node.md) calls that safe. So this is an open bug with an untried fix, and no limit. It stays among the known issues, and loses nothing. It needs a replica with a log and no state, and the model must check that first.

## A long salvage

A node that has lost the list of its index's files reads them all before it starts, at 1.5 s for a million keys on four cores. Only one replica is down meanwhile, and the others serve. That is the price of
keeping its data, and no fault. 100 million keys take 150 s, well under `repair.after`.

**Checked again by someone else: narrowed.** Nothing is lost, and no request fails. But it is not the price of keeping the data: the other salvages keep theirs, and [this one could too](bugs/lost-list-of-files-takes-long.md), with another design.
And on four cores it does pass `repair.after` at 400 million keys, which a node with drives may have. It stays among the known issues.

## Checked again by someone else

This check read the code and the arguments, and looked for a fix that needs no new feature and makes nothing else worse. Its verdicts on the sections above are in those. Only what links to a fix was run.

### Waits with a majority up

| [The case](../docs/internals/faults.md#when-two-of-three-must-wait) | Verdict |
|---|---|
| n1 dies, and n2 reboots within a minute | Holds. n1 and n2 may have gone on without n3 while that took n2 to be rebooting, and n2 be back on a copy. That is one old disk and one crash, which must lose nothing |
| A parked node whose trustee dies | Holds. Without parking, the commoner history of the first row waits |
| A suspended node, and a second death | Holds. The two others have committed without it, and without suspension the first row would last for good. The 50 s only divide the waits between these rows |
| Only two of three return from a long absence | Holds after reboots, as the first row does, and for up to four nodes. **Narrowed** otherwise: with five nodes and no reboot, the two wait only because a vouch for a moved disk may have left no trace outside the range. If that needed a quarter of the nodes, as `recover` does, they could ask those. That would refuse some vouches which now work, so it is a choice. It is untried |
| A quarter of the nodes stay away | Holds, as the price of `recover`. A greater share there would refuse it after greater losses |

### Writes that apply twice

| Issue | Verdict |
|---|---|
| A retry with no id | Holds. We tried the signature as an id, for a proxy's copy. But a second call in that second has the same one, so the copy can only get 504, and the tool then retries with no id |
| An attempt that is held for over five minutes | Holds for one with no date, and for a retry that was signed late. A receipt of any finite life has that line |
| The C++ SDK behind a proxy that adds no header | Holds, as a choice. A 504 for every second first attempt is right in both histories, and fails forked workers that use no proxy |
| Our client's very first write, behind such a proxy | **Refuted.** The client could have asked after the refusal, as it does for later writes. Nor was it only the first: one that sent only large values never asked. [Fixed](bugs/first-write-behind-a-silent-proxy.md), but for `plain_http` and a proxy that drops `Oncekv-Upgrade` |

### Other known issues

| Issue | Verdict |
|---|---|
| nginx opens a tunnel | **Refuted.** The node can have nginx answer otherwise, in a way that every client of ours ignores. [Fixed](bugs/calls-tunnel-through-nginx.md) |
| A slow S3 copy names no version | **Mostly untrue:** it had been fixed for versioned buckets, with tests. It was true under suspension with a rule of history, and if versioning began meanwhile. [Both are fixed](bugs/put-names-another-version.md) |

### Warnings in the manual

| Warning | Verdict |
|---|---|
| An import's cutover misses changed tags | [Fixed](bugs/import-cutover-misses-changed-tags.md) since |
| One old disk at a time, `verify` first, no snapshot of memory | No fix is possible. Each is done to a machine, and no node is asked. Damage that nobody has read can be found only by reading it, which is `verify` |
| Erase forgotten directories, or `recover` on one splits the cluster | Holds, as in the first table |
| Erase those from before format 5 at a full stop | **Not shown.** No record names a directory from before format 4, so there it holds. Format 4 has one, and a raised directory could serve nothing until placement has answered it. That would not cover the system range itself, and is untried |
| Some fixes wait for `finish-upgrade` | Those of format 7 are gone with format 6. Those of format 8 need what a node of 0.7.0 can't store or obey. To refuse `recover` meanwhile would lose the whole range, since no upgrade ends while one is down |
| Sizes leak contents, and a delta's base keeps removed text | No fix is possible but to store values as they come, which is a setting. Any overwritten value stays on disk until a purge, which erases bases too |
| Purge again after 0.6.0 | Only the operator knows what was to be erased, and a purge of all ends uploads and readers' points. So it stays an upgrade step |
| A removed drive keeps its values | No fix is possible for a failed or read-only one. To wipe a sound one needs a new feature |
| `AES256` on the operator's word | No fix is possible: a guest can't see a provider's encryption. The check of dm-crypt is untested, which needs a machine with a device mapper |
| Puts with two copies beside a node that lacks a drive | No promise is broken: two are a majority, and `status` says so |
| A new flash needs `--erase` | Its harm, 507 for the cluster's puts, is fixed. To erase unasked could destroy the last copies, should the old flash return |
| A token can't be revoked alone, and a form can be sent again | Both need a new feature: a record for each token or form. Amazon's forms are the same |
| A token that may only write can test an ETag | A choice. To refuse its conditions takes safe saves away from programs that have them. It can only confirm a guess at a version, or at the MD5 of a whole value |
| A retry across a switch of sites may apply twice | Needs a new feature: receipts that are copied with the rows. Our clients are safe, since the other site refuses a request that names this one. A promoted site could refuse the retries that say that they are some, for five minutes. That misses the rest, fails sound ones, and is untried |
