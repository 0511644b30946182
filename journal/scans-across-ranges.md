# Scans across ranges

## The problem

A scan must be one point in the commit order, but ranges have separate logs, and no clock may be trusted.

## Options

These were weighed on paper. Only the last was built.

| Option | Cost to writes | Cost to scans | Why not |
|---|---|---|---|
| Timestamps from one oracle, and multi-version keys | A round trip to one group for each write, or batch of them | One round | Puts placement on the data path |
| Hybrid clocks, and multi-version keys | Old versions in the index; a read must bump each range's clock | One round | A write that finished before the scan began can carry a later timestamp, unless clock error is bounded |
| Lock every range, snapshot, unlock | Every scan stalls writes to its span | Two rounds | Safety would rest on the lock not lapsing |
| **Snapshot, then confirm** | None, unless the first attempt fails | One round in one range; two in several | |

## The choice

Each range takes a snapshot after a confirmed read. When all have, each confirms again, and reports whether any write
to its part has been applied since. If none has, the moment between the rounds is a point at which all were current.

If that fails, the next attempt has each leader hold back new writes to the span and drain those under way. The hold
plays no part in safety, as the same confirmation follows. So a lapsed hold, a new leader, a split and a merge need no
cases of their own: each merely fails the confirmation.

Pages read the same snapshots. A snapshot is a clone of a persistent map and a reference to immutable index files, and
it pins only the first value to die under each key of its span. A cursor names the coordinating node, the scan and the
next key, so it stays short however many ranges there are, and can be used twice.

## What it costs

A scan of the whole key space under heavy writes holds up every write for two round trips and a commit, or a second
at most. With thousands of ranges one slow leader can fail attempt after attempt, and the scan then gets 503 after
4 s. Timestamps would fix that; entries ignore trailing bytes, so there is room to add them.

Every applied write is compared with every open part on its node, so a node keeps at most 8,192.
