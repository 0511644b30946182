# The mirror

## The problem

A second site had to be fed by backups and restores: minutes behind, with new versions, and with every changed value sent whole. A loop over the
[change feed](change-feed.md) is simple with one worker. With many, a worker can read a value, stall for an hour, and then write it over a newer one,
or bring back a key that has been deleted since.

## Order

| Option | Why not, or why |
|---|---|
| Compare the source's stamps at the target, and keep tombstones | A purge erases tombstones, and `recover` at the source uses stamps again |
| Leases by time | A paused process, or a request in a queue, outlives any lease |
| Guard each write by the part's record | The record is in another range, so each write would be a batch over two |
| **A ticket from the target, and a fence in each of its ranges** | Chosen |

A worker takes a *ticket*, which is a stamp of the target, **before** it reads the source. The target applies its write only if the key hasn't
changed there since that ticket. So of two workers the one that applies last has read last. A deleted key's tombstone may go, so a range also has a fence, below which it refuses every ticket.
`--promote` raises the fences. No clock counts, and who owns a part is only a matter of not doing work twice.

With that check taken out of the node, the fault scenario `mirror` failed at its first run: a deleted key came back. So did two tests that stall a worker's write. `mirror-briefly` passed.

## State

It is all at the target: a plan for the prefix, and for each part a point of each site's feed. So a mirror needs no disk and only reads the source,
and the lag can be seen when the source and every process are gone. The target's own feed shows what others have written or deleted there.
A part that falls behind splits in halves. After a 410 at either site, a part compares keys and versions, and sends only what differs.

After `recover` at the source, the target may hold the last copy of a write. Mirroring faithfully would destroy it. So such keys are conflicts.

## Versions and forms

A mirrored value keeps its version, and names a blob of its own, as a purge's rewrite does. The target checks the stored form that it is sent, and stores those bytes.
A delta or an edit travels alone if the target has its base. A save of a 47 KB draft then takes under 400 bytes.

## Lag

[The manual](../docs/internals/backups.md#what-a-mirror-costs) has one run of each load, at `3d13832b`. The goal of 5 s at 70% load held at the median, and not at the worst. The lag that the mirror
showed was 2.5 to 3.2 s at the median, and up to 10.3 s. `--jobs 64` changed nothing. Each run ended with only two parts, since a process reads the routes every 10 s, and
splits a part only between passes. The runs also began with an import's backlog. Which of these made the worst case was not measured.

## Left out

Kept versions aren't copied: the target's rule keeps those that it sees. A large value is sent whole, even if one piece changed.
