# The target, on 120 machines

## The question for separate machines

[The last run of this size](where-the-time-goes.md) took 318,000 whole saves a second, and left its clients seconds behind. [Twelve machines](twelve-machines.md) have since held a tenth of the target.
Do 120 take 400,000 whole autosaves a second, and 800,000 from our client? What is the p99 over five minutes in which a zone is silent for one, how many bytes cross between zones, and what does a machine's loss cost?
Twelve can't say: there a node has eleven peers and not 32, a client talks to twelve nodes and not 120, and the slowest of 20 machines is not the slowest of 200.
