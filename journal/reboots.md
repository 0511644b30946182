# A reboot beside a dead node

## The problem

A rebooted disk can't be told from an old one, so its replicas waited for every other member. Beside a dead node that
left 8 to 10% of keys refused with nine nodes, and 27% with five, until repair began after ten minutes or an operator acted.

## What can't be had

Take voters A, B and D. A sees that D is silent and that B has rebooted. Either B's disk is current, or B and D committed
something while A was cut off, D then died, and B was rolled back. A can't tell which. So B may skip D only if it was
settled beforehand that B and D alone make no majority. Every rule therefore gives up "any two of three" for some pair at
some time, and the only choice is when.

## Options

| Option | Verdict |
|---|---|
| Don't wait for non-voters | Chosen, and needed by the next. A non-voter is awaited only if some log holds its promotion |
| **Suspend a voter after 50 s of silence** | Chosen. It leaves ten seconds of the minute for two commits in each range |
| Suspend in one step, with no joint configuration | Unsafe: B may not know that the step has committed, and go on committing with D. The model finds that in 63,000 states |
| Remove the silent voter | It would lose its data, and repair would begin after one minute in place of ten |
| Suspend a silent voter at once, when another stops cleanly | A and D could not serve while B was away, after an outage of seconds |
| Leave the witness with a peer at every clean stop | Every restart would then need that peer, reboot or not, since the witness must be used only once |
| Leave it with both peers | Two copies of the stopped disk could each use one |
| **Park with one peer, only beside a voter that has crashed** | Chosen. It gives up only B with D, and only when D crashed, B stopped and A then failed too |

So "a clean reboot never waits" holds if the dead node died first. If it dies while B is down, B still waits. Parking at
every stop would halve that, and cost "any two of three" after every clean stop.

A suspended node gets its vote back as soon as it answers pings, not once it has caught up. It is then a voter that lags,
as it would have been without the rule, and the time in which both others are needed stays short.

## Wrong guesses

- **That any pending change of members should make a replica wait for all non-voters, or keep a trustee from vouching.**
  Repair begins with just such a change. Once the simulator's outages rebooted a second node, 9 of about 290 such runs
  waited. The rule now names the members whose vote is changing.
- **That a replica could park at once.** A split that it had acknowledged made its new range after the reboot, in doubt.
  Leaders now don't split beside a node that is stopping, and a replica parks only when it has no split left to apply.
- **That a voter which leaves without a replacement should always be suspended.** One that was ordered out came straight back.
  **Superseded:** [it is now](bugs/suspension-ends-in-removal.md), since placement orders no voter out of three.
