# A pod that returns to its old witness serves stale reads

**What happened.** A node moved to another machine beside a dead one, and an operator vouched for it. Its disk then went back to the time of the move, on the first machine. With the node that had been dead, it served
stale reads and took puts, and the range had two histories.

**The cause.** The witness on that machine still fitted the disk, and the excused node had no fence against it.

**The fix.** A vouch for a disk that has moved waits 65 s, and a node with a witness asks for successors after a long absence. [The design](../old-witnesses.md) has the options.

**Tests.** The stories in `old_witnesses.rs`, the simulator's `--old-witnesses`, the model's `--old-witness`, `a_vouch_waits_for_a_minute_if_a_disk_has_come_from_another_machine` and
`an_old_copy_of_a_sole_founder_serves_nothing_alone_though_it_has_the_witness_of_its_time`.

**A regression of the fix.** A lone node with a witness now waited for the addresses in its settings, for ever if they led to another cluster. It used to stop and say so. The wait now fails by the same rule.
`folders_and_ports_that_are_not_the_nodes_own_are_refused` found it.
