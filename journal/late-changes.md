# Changes that arrive late

## The problem

Release 0.2.0 took a write however old it was. Three faults followed, all seen on real processes:

- A put lay unread in a paused node's socket, was repeated elsewhere, and its key was deleted. After 11 minutes its receipt had
  gone, the node woke, and 16 of 16 deleted keys returned.
- A large value's manifest waited in a paused node for 6.5 minutes. Its pieces were collected, and it then replaced a later value.
- A prefix delete that a paused node had passed on answered 503, "not applied".

The simulator saw none of them: its pauses lasted 8 s at most, and its random runs deleted no prefixes.

## No change applies long after it was sent

A request can wait in the client's kernel, a listener's backlog, a socket, a front end, the node's queues, a link between nodes and
the leader's queue. The machine that holds it may have a clock that stood still.

| Option | Why not, or why |
|---|---|
| Keep receipts for longer | A pause has no limit |
| Check the deadline before each attempt | Trusts the paused node's clock, and misses sockets and links |
| Have the client date its request | Only that covers a proxy, but no S3 client does it, and it trusts the client's clock |
| A lease from the leader, checked when a request is read | A woken node renews it within a millisecond, and a paused machine's clients resend for two minutes more |
| Compare each peer's uptime with our own | Blind if the peers restarted meanwhile, or the new leader was never pinged |
| **One time for the cluster, an expiry on each change, and connections dated by the node's last absence** | Chosen |

The time is the greatest that any ping or pong has told of, and runs on with the monotonic clock (`node/env/clock.rs`). A node is
*away* if it gains 10 s at once, by either. It then refuses every change from a connection that could have been made before, and the
front end closes that connection after its answer. A change that it takes expires 15 s later, and the leader checks that as it
proposes. Receipts last 335 s instead of 310, which covers those margins.

It costs two numbers in a ping and one in a forwarded write, and no round trip. After a pause of over 10 s, each old connection's first
write gets 503, and an upload that was under way fails. A node that starts with its time of day far ahead does the same once to all.

Two guesses were wrong:

- That an absence shows as one leap. A paused node finds twelve minutes of pings waiting, each 300 ms after the last. Seed 242 applied a
  write twice, so leaps now add up.
- That the time could be saved whenever it drifts from the time of day. An idle cluster then wrote to its disks. It is saved with each
  checkpoint, and only a leap asks for one.

## A manifest is fenced without time

The expiry would stop a late manifest too, but then a value's pieces would rest on clocks.

| Option | Why not, or why |
|---|---|
| The key's version from before the seal, as a condition | An absent key can become absent again |
| A mark in the range's state | A new record to carry through splits, merges and copies |
| A ticket from the leader, taken before the seal | Each front end has to seal and write again when a leader changes |
| **The leader reads the sealed record, and proposes only if no flush, election or split came between** | Chosen. A void attempt is tried again like any other, and nothing new is stored |

A collector marks the record as broken, flushes the key through its log, and settles the record (`node/writes/preconditions.rs`). It costs a large
put one more read. The pieces of a writer that died as it committed now go in a minute instead of six, and `purge` can erase them instead
of failing. A leader of 0.2.0 ignores the guard, so the old wait stays until format 3 is active.

Breaking a seal is a put, and a full disk refuses puts. So a conditional rewrite of a front end's record of up to 1 KiB is let through.

## Counting rounds

Collectors counted their rounds in memory, so under steady crashes no wait ever ended, and `large-values` filled its disks. They now store the
count as the S3 sweep did, with the same code (`large/rounds.rs`). That is one more small write for a replaced value.

That was not enough: with disks of 1 GiB the scenario still filled them after 80 s, and stayed full for 90 s more. A scan that a fault cuts
short holds its span for 70 s, and so kept every value that was put and replaced meanwhile, although it could show none of those. A writer now
notes in the record which scans began before its seal, at the cost of one short scan, and collectors don't wait for those.

It filled them again, as a log of each round showed: up to 30 ripe bundles on each node waited for holds. Which holds a bundle waits for was
also kept in memory, so each new collector added all that had begun since. That list is now stored too.

And again: some 25 holds stayed for minutes with no fault. Only the leader of their range counted their rounds, a count needs two looks by one
node, and that range changed its leader every few seconds. Now every collector that waits for holds counts them.

With that the scenario passed, in the one run so far. Its disks still fill for a while under faults: 304 of 3,930 requests got 507.
