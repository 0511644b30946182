# A sudden load on 48 machines

## The question for separate machines

Does a sudden load still leave clients behind, now that copies keep a window of bytes under way, deltas go on beside a lagging member, and [moves end and placement rests](moves-and-rest.md)?
One machine can't say. Its nodes' loops answer at once and their disks are slow, where real machines have it the other way round. Twelve machines got over such a start even before, so 48 is the smallest cluster that has shown the bug.

The goals, with no failed request and no write whose outcome is unknown: at 3,333 saves a second for each node, no client is late after 15 s. At 233,000 a second in all, none is after 30 s.
And in a minute of steady load, placement copies under 2% of the bytes that nodes store. A client is *late* while it loads, or has a second with a p99 over 1 s.
