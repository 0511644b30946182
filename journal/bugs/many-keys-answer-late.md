# With 100 million keys, answers seemed to take 29 s

**Found by** the round's opening reading of what the documents admitted. The manual promises an answer within 10 s.

**How it showed.** `many_keys churn`, at 10,000 puts and 10,000 gets a second in 2 GiB of memory, gave a p99 of up to 29 s.

**The cause.** It was a wrong reading of the figure, which we then repeated in the known issues. An open loop times each request from when it was
due. The node took 11,600 a second of the 20,000, so the client's 1,024 workers fell ever further behind, and sent each request long after that.

**The check.** `many_keys` now also prints `answers`, timed from when each request was sent. On `fd585eb`, with 100 million keys, the same load and
the same limit, on a machine whose load average was 90 to 115:

| Run of 600,000 requests | A second | Slowest, from when it was due | Slowest, from when it was sent |
|---|---|---|---|
| 1, from an empty page cache | 4,900 | 93 s | 0.80 s |
| 2 | 6,500 | 63 s | 0.49 s |
| 3 | 6,200 | 68 s | 0.60 s |

No get was wrong. The run that gave 29 s can't be timed again in this way, but its rate is enough to explain its figure.

**The fix.** None in the product. The speed goal is still missed, and the page on sizing says so. It cost nothing, and has no test.
