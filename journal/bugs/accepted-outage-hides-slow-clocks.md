# A plain `rule accept-clocks` still expired keys early

**Found by** the round's third check of [the first fix](accepting-the-clocks-expires-keys-early.md). The last history came from a second reading of our argument that it had no fix.

**How it showed.** The command exited with 0, and all keys from a time of slow clocks went at once.

| History | Cause |
|---|---|
| An outage is not yet accepted. The clocks step back by less, and a reboot sets them right | The step only shrank the outage, and the reboot grew that again |
| Machines boot slow, the clocks are set right, and they boot slow and then right | A known leap was dropped when the lag fell |
| Machines boot slow and take puts at once. The processes restart at once, with right clocks | The outage was first measured after that restart |
| The clocks miss one outage, and are set right in a second | Both counted as outages |

**Fix.** One rule: the command makes up for the least lag since the first reboot, less the greatest before it. A node lowers that for each entry that it logs, as well as each second, and logs a fall ahead of the entry.

A check of this fix then let the clocks fall behind in steps of under a second, which were not counted. Now every step back counts, less what is made up again.

**Rejected.** To count any fall of the lag as a step back. That misses the last two histories.

**Tests.** The three stories `accepting_the_clocks_spares_a_key_...`, seen to fail, and unit tests of small steps and of all histories of six steps. The simulator's operator now sends the plain command first.
The first fix's story now accepts the clocks before its last reboot too, since a second outage is no longer made up for.

**Cost.** After two reboots of all machines with no acceptance between, or a corrected leap and then a reboot, the command needs `--early`. Each entry costs a few more comparisons. The record has the same bytes.
