# A rule expired values from before it

**Found by** the round's opening check of expiry, and twice more by later checks of clocks.

**How it showed.** One clock was 1.5 s slow, and a new rule deleted 20 of 20 keys that were put just before it. So it did with keys
that were put during an earlier leap of all clocks.

**Cause.** A value's date was compared with the rule's, and the two came from different clocks. The first fix only narrowed the error to 2 s.

**Fix.** From format 6 on, an expiry gets a serial that is greater than any that the table of rules has had. A leader gives each value
the greatest serial of the expiries that match its key, and a rule spares values with a lesser one.

| Option | Verdict |
|---|---|
| Date the rule after all its ranges' values, and date later values after the rule | It would hold in copies too. But one date that is far ahead would push all later ones there |
| Give the rule a stamp that parts its ranges' stamps | Rows need no field. But a batch that was answered before the rule may get its stamps after it, and so does a value that is brought back |
| The range's noted serial in every row | Every bucket's creation notes one, so nearly all rows would pay |
| **The leader's serial, only under an expiry** | Chosen |

**What still goes by date.** Rules from before format 6, and rules that a restore or a mirror has copied, since a serial means nothing
in another cluster. A restored value must pass both tests. A mirrored value that is brought back is spared by its target's own rule.

At first a node refused to set a rule unless it was sure of the format. Seed 285 showed that it never is while an upgrade waits for a dead node.

**Cost.** Up to 18 bytes in a row and 12 in an entry, under an expire rule. One more lookup in the rules for each write.

**Test.** `a_rule_spares_what_a_leader_with_a_slightly_fast_clock_wrote_just_before_it`, seen to fail. It now sets its rule through a
front end, which gives the serial, and also checks that later values go.
