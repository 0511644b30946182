# An undone rule could pass for one that `recover` had kept

**Found by** the round's third check of the core, by reading [the hold on such ranges](recover-undoes-a-history-rule.md).

| Way | Fix | Test |
|---|---|---|
| A recovery keeps no table of rules. Some rule is set, and a second recovery stores that serial in place of the first's | The first serial stays until an admin confirms | `a_second_recovery_confirms_no_rule_that_the_first_has_undone`, seen to fail |
| A clock that is past the year 2112 gives a serial of the next era | The time in a serial ends before that | `no_clock_takes_a_serial_into_the_next_era` |

Neither costs anything.

**Two leads that were none.**

- A held range doesn't note a rule that is set again, so a second recovery might undo that unseen. But the confirmation follows the rule in one log. A copy that lacks the rule lacks that too, and the hold is back.
- `stamps_after_loss` might replace an undone note with the node's later serial. It keeps any note that is undone, or that the node has yet to judge. A serial of the next era comes from a read of the recovered system range,
  whose route gives the era. Two halves of one range can't bring different notes, since a held range doesn't merge.

A range that is recovered where no replica has its record had [no note at all](recovered-range-lacks-the-note-of-an-undone-rule.md).
