# Hedged reads

**The problem.** A get that went to a paused follower waited for the whole pause, though the leader could have answered. The client tried no other node for 600 ms.

| Choice | Why |
|---|---|
| The second try goes to the leader, and a get at the leader has none | A follower must ask the leader for its commit index, so it can't help while that is paused. The leader asks its second follower after 5 ms already |
| After 10 ms, or twice the usual time | A get takes 3 ms here. From afar, or under overload, the usual time grows and hedges cease |
| Only if the first node has sent nothing at all meanwhile | One that answers others is only busy, or is reading a large or cold value |
| One hedge for 20 gets, and up to 20 saved | That bounds the load when every get is slow by chance |
| Later gets pass over that follower until it has answered a probe | So a pause costs each client about one hedge, and the budget lasts |
| Only gets | A scan leaves a snapshot open |

`bench/trial.py pauses follower_only` pauses a follower for 20 to 100 ms each second. On four cores of a busy machine, the slowest of 4,569 gets from the Rust client took 23 ms, and the slowest of 2,637 through a node with no replica 21.

A paused leader still holds up its ranges' gets and saves. Both followers together could confirm a read without it, but that is a new rule of the protocol, and was not tried.
