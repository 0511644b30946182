# The change feed is a scan since a point

A sync client or an indexer had to scan everything: 5 s and 122 MB for a million keys. Remembering the newest date missed three files of four, and a log kept by the
application doubled the writes and still lost some. [Stamps and tombstones](stamps.md) were built for this.

A scan's cut already gives one point in the commit order. So a point is just each range's last stamp in that cut, and a later scan leaves out what is no later. The log
could not serve: it lasts 40 s, has commands in place of outcomes, and catch-up skips it. A table of changes would cost each put a row.

## Finding the changes

| Option | 100 changes among a million keys | Why not, or why |
|---|---|---|
| Walk the span | Seconds | |
| Note the node's greatest stamp in each run of the index, and skip the old runs | Not built | One merge puts the 100 rows into the run that has the million. A copy from a peer brings old stamps into new runs too |
| Work out each block's greatest stamp on first use, and keep it in memory | Not built | It costs puts nothing, but the first scan after each merge walks everything |
| **Store each block's and each partition's greatest stamp beside its address** | 4 to 7 ms | Chosen. It takes 9 bytes for each 4 KiB block, and a merge can't spoil it |

A run then names the keys that it has with a later stamp, and each is looked up. So a row that a newer one hides needs no case. The changes in memory are still
walked, which takes 20 to 36 ms just after a load. Release 0.4.0's tables have no such field and no stamps, so absent means zero.

## An idle range's stamp

A stamp rises only with an entry. That hurt in three ways, and each would have given 410 to a point that was a second old:

- An idle range merges with a busy one, whose horizon is later than its stamp.
- A point that names too many ranges gives neighbours their least stamp, which may be behind a horizon. It also repeats every change since, so a waiting reader never waits.
- A range's first stamped entry sets its horizon, as format 4 left no tombstones. That hit the first put into a new cluster.

| Option | Why not, or why |
|---|---|
| Take the cluster's time for an idle range | A later leader's clock may be behind, and its change would be missed |
| Each leader logs an entry every few hours | It leaves the repeats, and no disk ever rests |
| **A scan has the ranges that are behind log an entry, and then takes its cut again** | Chosen. It waits 0.5 s at most, as reads must work where writes don't |

Behind means by a minute, and tombstones are kept a minute longer. In a span too wide for its point, it means behind any other range.

## Forced recovery

The horizon leaps to the time of the recovery, but nodes that were given up may go on giving later stamps. So a point has a digest of each key's era. An era for each
stretch would not survive the joining of neighbours. The digest also ends a point when its range merges with one that was recovered long ago, which is rare and safe.

A check that no point is ahead of its range was planned, and dropped. A follower may serve a scan before it has applied entries for other keys.

## Waiting

| Question | Chosen | Rejected |
|---|---|---|
| Who tells the reader | Each leader of its span, as it applies a change | Polling: 10,000 readers at 100 ms are 100,000 scans a second. Followers: a first version let them too, and they woke readers for changes that those already had |
| What it is told | Only to scan again | Sending the changes would need a second proof that they are one point |
| A hint that is lost | Each call lasts 6 s, and begins with a look in the index | |
| Finding a key's readers | One lookup for each length of prefix in use | An interval tree, since nearly every span is a prefix |
| The gate's 4,096 seats | A reader gives up its seat, and its place among the connections that keep their buffers | |

A waiting reader takes 34 KB on its node. Taking its connection away from hyper would save some of that, and was not tried.

## Checks

The history's checker needed no change. After each pass, a reader's whole copy is recorded as a scan, in the simulator and in the fault tests.
