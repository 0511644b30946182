# The check of long turns allowed too little for held inquiries

**Found by** seed 3105856. A link had held twelve minutes of one node's inquiries, 38,000 of them, and its peer had given most of those replicas away.

**Cause.** The check allows one row for each waiting message, since no real link holds so many. An inquiry about a replica that is gone looks up two.

**Fix.** It allows one more row for each answer that says so. A later run of that seed read 14,006 rows for 6,996 such answers.

**No test.** Two stories that held a node's inquiries for twelve minutes gathered too few to reach the limit.
