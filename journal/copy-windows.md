# Copies from a source that answers late

## The problem

On 48 machines, a sudden load of 233,000 saves a second got 39,000 for 90 s, with five cores of eight idle. The founders kept their ranges, since copies from them ran at 0.1 to 1.6 MB/s.
A copy fetched one chunk, stored it, and only then asked for the next. A full loop answers in 100 to 200 ms, and a *hurried* copy to a quiet node had the smallest chunks, of 128 KiB.

No test could show it, since a simulated loop cost no time. With 50 ms for each turn, the simulator shows it at once. It also shows that a hurried copy was slower than a paced one.

## Options

| Option | Verdict |
|---|---|
| Chunks of 2 MiB | It ended the collapse in one run of 48 machines. But the rate is still a chunk for each round trip, and a chunk takes a slow disk for a second |
| A fixed window | Not built. On a slow link or a hard disk, 8 MiB are seconds of queue, in which clients' requests wait too |
| A window that grows while chunks wait less for this disk than for their peer | It also overlapped chunks from a prompt source. On saturated disks the refill was then no quicker, and 81 of 836 [estimates](estimates.md) were wrong, against 18 of 814 |
| **The same, unless the disk takes eight times the peer's delay** | Kept: 14 of 821 are wrong. A prompt source beside a slow disk has one chunk at a time, as before |

Three smaller changes came with it. The next page of keys is listed while this one's values are fetched. A hurried copy counts its own bytes when it sizes its chunks. And once the leader takes over 50 ms,
values come from the voter that answers soonest, and the leader is asked for what that one lacks. It is also asked every 10 s, or its snapshot would lapse.

Windows let twelve receivers ask one source for 96 MiB, and nothing counted what a source lent. It now reads 32 MiB at a time, and its unsent answers count like those to gets.

## Figures

A follower copies 40 MB, in values of 20 KB, beside saves of 500 KB a second. These are simulated seconds, of four seeds. The first window of the two was in the code.

| Copy | Full loops | Before | After |
|---|---|---|---|
| Hurried | None | 0.32 to 0.38 | 0.28 to 0.36 |
| | The leader's | 8.3 to 9.8 | 0.44 to 0.54 |
| | Both sources' | 8.3 to 11.3 | 0.82 to 0.96 |
| | The receiver's too | 28 to 31 | 1.5 to 1.7 |
| Hurried, to a disk of 10 MiB/s | Both sources' | 21 to 23 | 3.8 to 4.0 |
| Paced, to that disk | None | 4.4 to 4.5 | 4.3 |
| | Both sources' | 8.7 to 9.4 | 3.9 to 4.3 |

So the window gives a factor of ten, and the choice of a member another two where only the leader is busy. The listing and the chunks' size were not timed alone.

On real processes, in `bench/trial.py late-source`, three nodes join three whose zones are 150 ms apart. Release 0.7.0 fetched 237 MB in 60 s, and 2 to 3 MB a second for most of that. A debug build with windows fetched 400 MB in 21 s. That is one run each, on a busy machine.

**A wrong guess.** The first trial emptied one node of three, and showed 29 against 37 MB/s. That node had few saves, and so asked for large chunks anyway. And a delay line fills TCP's window, which a late loop doesn't.

## What is left

- **Each range costs about eight round trips,** however small it is: its snapshot, a page of each kind of row, and the steps of its move. That is probably what holds the trial at 19 MB/s, with ranges of 7 MB.
- **Keys are listed at 1,000 a round trip,** so values of 1 KB come at 5 MB/s from a source that takes 200 ms.
- **A source doesn't hold new writes back for its copies.** A fetch never waits in their queue, and with a window it no longer matters how long a turn takes. No run has shown a need for more.
- The repair of damaged values (`mend.rs`) still has one chunk at a time for each range.
