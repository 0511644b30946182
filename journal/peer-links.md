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
