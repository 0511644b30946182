# What an idle node sends

**The problem.** Each of 60 empty nodes sent 900 packets a second, and 120 filled five cores. There were two causes.

- Every node pinged every node that had no replica. It must find those that are gone, to learn of a `forget` that it has missed. That is not urgent, so it now pings four at a time, for 30 s each, and stays with any that is silent.
  A node that missed the `forget` of one among 120 empty nodes may take 15 minutes to find out.
- A link stayed open for good, and the kernel probed each of its connections every second. One `status`, or plain gets at any node, opened them all. A link is now closed after 5 s with nothing sent, which is 15 s after its last use.

To close a link is the same to both nodes as a link that breaks, so it needs no new message, and works beside release 0.6.0. It costs the next request two greetings.

The node that runs placement still hears from all others, and the system range's members answer all. A node pings the members of its ranges, whose number placement bounds.

| `bench/trial.py many-nodes ranges_each=0` | Packets a second from each node | The median node's connections | The most |
|---|---|---|---|
| 30 empty nodes | 181 | 43 | 119 |
| 60 | 186 | 43 | 239 |

Nodes with many ranges were not measured again.
