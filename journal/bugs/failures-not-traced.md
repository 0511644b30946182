# Failures that are open, and traced only in part

Seeds replay at 3ebc3205.

| What | Known |
|---|---|
| Seed 46820: a scan's last page has no point | It came 0.23 s after format 5 was required. A node that has yet to hear of that makes a plain scan, which would explain it |
| Two nodes of three refuse reads for over 75 s | n3 is killed, n2 is stopped cleanly 3 s later, and n3 returns. After a put, n1 is killed and n2 started. On a busy machine it failed in three of four runs at 3ebc3205, and three of three at a7e1cbdf |
