# A pair that was wrongly given up erased its writes, if it had restarted

**Found by** the round's opening check of the manual's caveats. Two nodes that were only cut off took 20 puts after `recover`, were stopped, and dropped them when they next met the survivor.

**Cause.** The only proof of two histories was a read that a majority confirms. A replica that has been away is silent, so it could give none, and yielded.

**Fix.** In format 6 a recovered range's descriptor has the stamp of its recovery. A replica of an earlier era with a later stamp stops its node, with its data.

**What was not done.** To compare logs would write off every lost node that was ahead of the kept copy, though the operator has accepted that loss.
Stamps follow each side's clock, so a write within their drift of the recovery may count as one from before it.

**Test.** `a_working_pair_that_was_given_up_keeps_its_data_though_it_restarts_before_it_meets_the_survivor`, seen to fail.
