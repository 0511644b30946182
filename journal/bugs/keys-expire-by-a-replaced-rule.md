# Keys expired by a rule that had been replaced

**Found by** the round's opening check of rules and expiry, on 0.5.0.

**How it showed.** An admin lengthened an expiry and got 200, and 575 keys still went, with no fault. With a leader that was paused
during the change, all 200 keys went as it woke.

**Cause.** `Agenda::delete_due` checked its rules once, and gave the deletes to the `Forwarder`. They waited as bulk work, and the
`NoteRules` of the change overtook them. The forwarder also took a deposed leader's deletes to its successor. And `knows_rules`
ignored an unapplied note of the leader's own term. That is right for a client's write, which began before the change was answered,
but not for an expiry or an `EraseKept`.

**Fix.** An expiry is never forwarded. It carries the rules that made it due, and admission voids it in the turn in which it would
be proposed, unless `rules::in_force` gives those very rules. That gives none while any note is unapplied. So each such entry either
precedes the note in the log, or follows the new rules.

The report proposed to make `knows_rules` itself count the note. That would walk the log's end for every put, so it has its own function.

**Tests.** The stories `no_key_expires_by_a_rule_once_a_longer_one_has_been_answered` and
`a_deposed_leader_that_wakes_with_a_shorter_rule_expires_nothing`. Both failed before the fix.

**Cost.** One pointer in each waiting write. A change of any rule has the ranges that note it walk their keys again.
