# Limits that are no bugs

**Partly superseded:** six of these arguments were wrong, and one was still too wide. See [the corrections](#corrections) at the end.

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

## Clocks and dates

| Issue | The two histories | Our first verdict |
|---|---|---|
| `rule accept-clocks` expires keys early, if the clocks missed one outage and were set right during a second reboot of all | The first outage took a day that the clocks missed, and the second a minute; or the first took a minute, and the second a day | Holds. Every disk and clock is the same in both. Nothing goes early unless an admin gives the command, and refusing it after two reboots would leave every expiry late for good |
| After all disks are put back to copies, an undone value's date passes for the value before it | That; or a power cut, and a client that names a time at which it read the present value | Holds. The first needs 200 and the second 304. Each says whether the key has changed, so neither is a refusal. A client that sends ETags is safe. [After `recover`](bugs/date-passes-after-recover.md) the nodes know, and that is fixed |

**Neither verdict holds.** A refusal is right in both histories: `--early` exists, and a needless 200 or 412 is safe. [The first](bugs/accepted-outage-hides-slow-clocks.md) and [the second](bugs/date-passes-after-recover.md) now refuse.

One history is left: clocks that have been slow ever since the founding or the last acceptance, and are set right during the first reboot of all. It looks just like right clocks and a longer outage, which is
the one history that the plain command is for. To refuse it is to remove that command, and leave only `--early`.

## A vouch for a disk that has moved, beside a node that is only cut off

The second row of the first table said that a disk which goes back with its witness has no fix. That spoke of a snapshot with memory, and [missed a witness that a move leaves behind](old-witnesses.md). That is fixed,
but for one history, in which the operator's word is now untrue.

| History | The right answer |
|---|---|
| n1 and n2 crash, and stay down for two minutes. n1 starts again, with its witness. n3 has run all the while, and heard neither | Serve. Only crashes have happened, and the range has its majority |
| n3 is cut off, and n1 moves. An operator vouches, and n1 and n2 commit a put. n2 crashes, n1 goes back to its disk and machine from before the move, and reaches n3 | Refuse |

n1 and n3 have the same disks, memory and clocks in both. A refusal is safe in both, but breaks the promise that two of three serve, with nothing but crashes. The second needs an operator's command. So that command has the
condition instead, as `recover` does: for a disk that has moved, the missing nodes must be stopped. It checks that as far as it can, by calling their addresses for clients.

## Fast clocks that are set back beside a rollback

| History | The right answer |
|---|---|
| All nodes stop at noon, and start at 12:01. At 12:10 a client names 12:05, when it read the present value | The date passes |
| All disks are copied at noon. The clocks leap five minutes ahead, a put is dated 12:05, and a client reads it. The disks go back, the clocks are set right, and at 12:10 that client names 12:05 | It fails |

The disks and clocks are the same in both. A refusal is safe in both, but then no date other than an object's own could ever pass for an object from before a restart, and `If-Unmodified-Since` with the present would always fail.
The second history needs old copies of all disks or `recover`, which are beyond the fault model.

The same goes for a date that a client gave the undone value, if it is that of the value before. A client [can give none that lies ahead](bugs/date-passes-after-recover.md). But one that fast clocks have left, or that a client
gave before format 7, stays with its value, also in a mirror or an exact restore. If a rollback undoes that copy of it, the second history is the same. To give the copy another date would break the promise that it has its source's.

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

## A delete beside a full node and a dead one

One replica has no room to catch up, and a second node dies. A delete can then be stored on one disk only: the full replica can take no entry before it has the earlier ones. To acknowledge it would break the
first promise, since that one disk may fail next. The two faults together leave no majority that can store anything, so the refusal is right. Reads go on.

## A long salvage

A node that has lost the list of its index's files reads them all before it starts, at 1.5 s for a million keys on four cores. Only one replica is down meanwhile, and the others serve. That is the price of
keeping its data, and no fault. 100 million keys take 150 s, well under `repair.after`.
