# Usage, `top`, and stopping a zone

**Problem.** Nobody could see what a user stores or who causes load, and 120 nodes restarted in 120 steps.

## Usage is a scan

Counters for each folder would answer at once, but every write would change one for each of its ancestors, across ranges. A scan of versions costs writes nothing, and is one point in time already.
So one user's folder is quick, and all users take as long as a scan of all keys. Quotas would need the counters.

## The busiest keys ride on reports

| Option | Verdict |
|---|---|
| Each range's meter | It sees a read only at the replica that serves it, and no refused write |
| The command asks every node's HTTP port | It may reach only a balancer |
| **Sample where the front ends call the node, and add the result to its report** | Chosen. Both APIs pass there, and the status gathers reports already |

A reservoir of 50 calls a second bounds the cost at any load: most calls pay for one count and one hash. Taking every Nth call would miss a key of a client that goes round N keys.
A name is reported only with 1% of the node's calls, which is five samples. So evenly spread load adds few bytes to a report.

## A zone is judged as one

"Every node of the zone can stop" is not enough: two that hold one range can each stop, but not both. The status has no ranges' members, so the command can't work it out.
Placement now asks its question three times for each replica: without it, without its host, and without its zone.
