# A copy installs its source's rows, at a whole cut

## The problem

Release 0.6.0's [mirror](mirror.md) was a second writer. It replayed the source's latest values as puts, part by part, into a cluster that also took clients' writes
and followed rules of its own. Ten of the sixteen known issues that lost data or gave wrong answers came from it or from restores, and each of the last fixes had brought another.

| Measured on 0.6.0 | Result |
|---|---|
| Ten mirrors killed beside batches and swaps, and their targets promoted | 8 left documents with no name, and 4 half a batch |
| 100 saves under `history`, beside a healthy mirror | The target had 20 versions, and `--once` exited 0 |

About 2,400 of the mirror's 3,700 lines guessed at what it couldn't see: which value had moved where, which delete had to wait, whose rule had kept a version.

## Options

| Option | Verdict |
|---|---|
| A move carries its origin | A swap still needs two keys to change at once |
| Replay each object's log, with both sites writable, as Ceph's gateway does | It is what we had |
| Copy single versions, with a lifecycle at each site, as S3 does | It has no cut |
| Lock the target and ship one log, as FoundationDB does | The lock is right. We have many logs, and they last 40 s |
| Apply at once, and go back to a consistent time at failover, as CockroachDB does | Readers would see values that are later undone, and the undo would run only in disasters |
| Send what differs between snapshots, and refuse a changed target, as ZFS does | **Chosen**, with staged rows in place of snapshots. Its hard path runs every second |

[ARCHITECTURE.md](../ARCHITECTURE.md#copies) has the steps. A model of them came first, and caught each of 26 planted mistakes.

## Choices within that

**The seam is one HTTP exchange.** The node's own requests would have been lower, but large values, rules, buckets and access checks live in the front end, which
[the simulator](two-sites-in-the-simulator.md) runs anyway. So `copy` has no runtime and no clock, and a process is one future, which a test drops or stalls.

**Readers go straight to the snapshots.** A scan's cursor passes all pages through one node. A cut instead names each node's snapshot, and the node that made it only keeps it open.
Listing and reading are two requests, so that a comparison reads no value, and a delta whose base is missing can be asked for again at the same cut.

**A ticket lasts until it is refused.** The model takes one for each pass. But only a fence voids one, and whoever takes a part sets a fence, so that spares a cut of the target for each part and round.

**Rounds are numbered by the target's clock.** `recover` may take the plan back, and leave staged rows of later rounds. A counter would then never install those.

**A part that falls behind keeps its place, not its snapshot.** It goes on in steps of 10 s, each on a cut of its own keys, and then copies what has changed since the first. If that limit
alone keeps a round from being sealed, it doubles, up to 320 s. Otherwise a steady stream of large values could keep some part late in every round.

**Parts change only at a seal,** when all have the same point. That replaced the splitting of single parts, and its half-written states.

**A diverged copy stages nothing.** The model went on staging, to shorten the later overwrite. But staged rows may be last copies too, and take room for as long as nobody comes.

**An unrelated target is not locked.** With `--endpoint` and `--to` mixed up, the lock would stop the site that is in use. One that has been this source's copy, or its source, is.

**`--yes` needs `--once`,** and only `--once --resume` undoes a promotion. So no service that restarts can give up data, or lock a site that has taken over.

## Wrong guesses

- **That a value from a mirror is no last copy if the source has a later one.** It may have come from another source. A test lost a day's work so, with a source that had been rebuilt from a backup.
  Now only a target that 0.6.0's mirror has just left gets that excuse.
- **That any change since the last equal state is a divergence.** Two sites that expire the same key both change, so the documented switch failed wherever values expire. The old source now follows if the list of
  what only it has is empty.
- **That a point shows whether a site has been through `recover`.** A merge of a recovered range with a sound one looks the same. A client's point may end for that, but a mirror mustn't stop.
  So a copy's point also has its ranges' greatest era and fence, which a recovery changes and a merge doesn't.
- **That it would delete more than it adds.** The mirror lost 3,770 lines. The engine, which restores share, has 3,000, and its routes and records 1,100. The routes of 0.6.0's mirror, 870 lines, stay for as long as format 6 does.

## What it costs

One node for each site, in memory, on two cores each of a busy machine. The source shared its cores with the clients, and the target with the mirror. The load was `autosave`, with 64 clients, for 12 s, in a development build.

| | Saves a second | Lag, as shown each second |
|---|---|---|
| No key mirrored, three runs | 5,450, 5,179, 5,571 | |
| All mirrored, in the runs between those | 4,756, 4,472, 4,829 | 0.3 to 0.8 s |
| All mirrored, at half of the top rate | 2,290 | 0.3 to 0.6 s |

So a source whose cores are saturated lost 13%, where the aim was under 10%. The mirror's own process took 0.09 of a core.

`bench/run.py mirror-cost` then measured a release build on a quiet machine: three nodes and eight cores for each site, in memory, with 256 clients at the source, for 15 s.

| | Saves a second, alone | Mirrored | Lost | Lag at the end |
|---|---|---|---|---|
| No rule | 14,672, 15,071, 17,330 | 13,301, 13,423, 14,315 | 9%, 11%, 17% | 1.3 to 2.0 s |
| Under `history` | 11,976, 11,388, 12,442 | 10,595, 10,899, 12,738 | 12%, 4%, -2% | 10 to 12 s |

With no rule the aim is still missed, by a little. Under `history` the mirror doesn't keep up with that rate, so the loss says little. Nothing has been tuned or profiled.
A longer round would skip more saves of busy keys, at the cost of lag. No larger or distant site has been measured.

### Since our clients send saves as edits

Those figures are of whole saves, whose deltas travel as they are stored. An edited value is rebuilt at the source, made into a delta, and made into a tail again at the target.
One run at dfaa8a9a had one node and one core for each site, on a very busy machine, with no link-time optimization. The load asked for 3,000 autosaves a second.

| | Saves a second | The source's core | Rows staged a second | The target's core | Lag |
|---|---|---|---|---|---|
| Alone | 3,000 | 87% | | | |
| Mirrored | 1,900 | Full | 1,000 | 92% | From 3 to 7 s, in 10 s |

So the source lost about a third, and a row cost the target about three times what a save cost the source. Coding was a third of either node's time, and expanding bases the largest part of that: 9% at the source, and 12% at the target.
The target's loop took 42%, with no function over 3%. Under `history` no save is skipped, so a target with the source's cores can't keep up with its top rate.

| Option | Verdict |
|---|---|
| Expand a row's base once at the source, for twice, and twice at the target, for three times | Done, and not timed. By that profile it is worth about 4% at each |
| Longer rounds | They skip saves only of keys that are saved several times a second |
| Send the tail | It would spare both sides nearly all coding. But it has text that edits have removed, which no reader may get |

The goal of a tenth is missed, and no local change reaches it.

## What the tests still lack

| Where | Gap |
|---|---|
| `sim/src/front/sites` | Only one run in 17 had a target that lost a large value's pieces and kept its row, and CI's seeds need not. No mistake has been planted for a rejoin, a `recover` or a standby. No prefix inherits a rule |
| `oncekv-faults` | Its standby is never promoted, and its restores are not killed |
