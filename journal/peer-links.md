# Peer links: quick to heal, and never cut for being slow

## The problem

After a silent partition, TCP retries at ever longer pauses, up to two minutes, so a healed link can stay dead long
after. But the log's lane is held back on purpose whenever the receiver's disk is behind, and must not be cut for that.

## Options

| Option | Outcome |
|---|---|
| `TCP_USER_TIMEOUT` on every lane | Rejected on paper: Linux also applies it while the receiver's window is closed |
| A heartbeat of our own on every lane | Rejected on paper: two more wake-ups a second at each end of three connections for each peer |
| **The timeout on the control lane only; the other lanes are closed with it** | Chosen. That lane carries no values |

The timeout is 2.5 s. A new control connection also makes the receiver close that peer's older ones, so a connection that
died unheard can't later be mistaken for fresh news.

## Measured

Three nodes with mutual TLS, each in a network namespace, on a busy machine. One was cut off by dropping its packets.
One run of each.

| Cut for | 1 s | 2 s | 2.4 s | 4 s | 9 s | 30 s |
|---|---|---|---|---|---|---|
| First put through it after the heal, one attempt to connect at a time | 0.05 s | 1.1 s | 0.9 s | 1.0 s | 1.1 s | 1.1 s |
| The same, with a further attempt every 250 ms | 0.7 s | 1.2 s | 0.9 s | 0.2 s | 0.2 s | 0.5 s |

Most of that second was the kernel's wait before it repeats a `SYN`. Below 2.5 s the old connection survives, and its own
next retry decides.

With each node's link capped at 50 Mbit/s behind a 400 ms queue, and six clients putting 2 MB values, no link was cut and
no peer counted as silent.

## Lanes that pass nothing, and lanes that pass too much

Two faults got past those timeouts. Behind a wrong MTU, pings passed and entries didn't, so a node kept its leaders and their puts got 504 for up to 20 minutes.
And behind 3 Mbit/s with a queue of 1,000 packets, a catch-up filled that queue with 4 s of its own bytes. Pings came late, the peers counted as down, and
the answers were thrown away: 56 MB arrived, and 0.02 were kept.

| Option | Outcome |
|---|---|
| Judge a lane by `TCP_INFO` | Rejected on paper: it can't see a proxy that acknowledges and then loses bytes, nor a frame that never ends |
| Count each lane's bytes in pongs | Rejected on paper: pongs come from the loop, which knows only whole messages, so a large one looks stuck |
| BBR, or a pacing rate, on the sockets | Rejected on paper: a kernel may not have or allow the first, and the second needs the link's speed |
| Pace catch-up by its pings | Rejected on paper: one value of 2 MB is 5 s of that link |
| **The receiver reports what it has read, on the lane's own connection** | Chosen. It serves both faults, and costs up to ten small packets a second on a lane in use |

A report has the bytes read, the frames ended, and whether the receiver has held the lane back. So the sender can tell all four cases apart:

- **Stuck:** 3.5 s with neither progress nor a hold. The link is closed.
- **A frame that never ends:** the receiver has read past a frame's end, and still waits. The link is closed.
- **Held back:** nothing happens.
- **Slow:** in two reports running, the oldest unread byte is 0.3 s older than a round trip. The sender then limits what is under way to 0.3 s of it. Until then there is
  no limit, so a fast link never waits for a report. The first rule scaled the window by that byte's age, and grew it eightfold once it ran dry. It swung up to a queue of 1.3 s.
  The link's measured pace doesn't swing.

Closing alone would not do, since the next greeting is small and passes. So a link begins with a frame of 12 KiB, and carries no ping until that has been read. A node behind a wrong MTU
is then simply down, and all that follows from that works as it did.

Steady loss is found from how often TCP resends on the control lane. Ping times were rejected for that, since a busy machine makes them late too. A node counts as the
lossy end only if most of its links are, and at least two. It then counts one more broken link, so it hands over by [the rule for those](../docs/internals/placement.md#broken-links).

As a last resort, a leader resigns if it has committed nothing for 4.5 s, and the others have no excuse and make a majority. A large entry gets longer, or one on a slow link would never commit.

| One run each, on a busy machine | Before | After |
|---|---|---|
| Puts fail after one port's MTU falls from 9,000 to 1,500 | 30 s to over 20 minutes | None failed |
| A catch-up of 12 MB at 3 Mbit/s, which the link carries in 34 s | Not done in 150 s | 43 s, with 16 MB carried and no peer given up |

Release 0.4.0 sends no reports, so a link with such a node has only the older timeouts.
