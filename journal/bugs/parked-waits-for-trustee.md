# A parked replica waits for its trustee, even with no reboot

**Open.** It loses nothing, and the manual now lists it among the cases in which two of three must wait.

**Found by** the round's opening check of replication and requests.

**How it shows.** n3 crashes, and n2 is stopped cleanly. n3 returns, n1 dies, and n2 starts with its witness intact. n2 and n3 refuse service until n1 is back, or an empty node has its name.
After `kill -9` of n2 they would serve.

**Cause.** n2 has [parked](../reboots.md): it left n1 the right to vouch for that very disk, once.

| Fix that we considered | Verdict |
|---|---|
| Let n2 leave its doubt, since it is in the same epoch | It loses writes. n2 and n3 commit a put, n2 goes back to a copy of the parked disk, and n1, which has heard nothing, vouches for it |
| n1 gives up that right once n3 is back, and tells n3 | It covers this order of events, but not the one in which n1 dies first. It is a new rule for the fence, for half of a rare wait |
| No parking | Every clean reboot within a minute of a crash would wait, which is the commoner case |

While n1 may vouch, n2 and n3 must make no majority, and only n1 can say that it won't. A stop can't tell whether a reboot will follow. So one of the two waits has to stay.
