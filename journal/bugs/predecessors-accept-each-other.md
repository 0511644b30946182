# Two predecessors let each other in, and ousted their successors

**Found by** the check of the fixes to membership.

**How it showed.** Two of three nodes had been replaced under 0.3.0. While the third restarted for an upgrade, the successors took puts, and both old
machines were switched on. In 4 of 7 runs the successors were ousted, and 21 of 21 puts were lost.

**The causes.** At equal ranks the process that had been *accepted* won, and of two such, the younger. But any node that knew a name could accept it, so the
predecessors did that for each other. And the third node, as it started, asked the addresses in its settings, where the predecessors answered. That
replaced the successors' addresses before it had judged any caller, so it found no namesake to probe.

**The fix.** A process is accepted only once placement has answered it, which takes a leader with a working majority. A node keeps the addresses that it had stored,
and probes them until it has let some process in under that name.

Releases before 0.4.0 give no rank, and drop it. So a predecessor that joined under this release outranked a successor that had gone back to 0.3.0, as a later check of the operator's tools showed. Now
the later format counts first, and before format 4 being accepted counts for more than a rank.

**What was rejected.** Giving no ranks before format 4: after a power cut nobody is accepted, and a rank then still tells the two apart. Preferring the
address that the judge has stored: two judges may have stored different ones, and would oust both.

**The cost.** Before format 4, a successor that returns finds its name gone if its predecessor has been let in and is at work. It is written off, with its data.

**What is left.** Predecessors that still run 0.3.0 accept each other by that release's rule, until `finish-upgrade` bars them. They oust successors of that release
with no node of this one running, as the case `old-predecessors-lose-writes` shows. When the third node starts, their greetings name no folder, and are those of two members that have
moved. Only its fences could show that both disks are old, which is [the bug of two old disks](empty-majority.md). If no process under a name has been accepted,
as after a power cut, and neither folder has a rank, the one that started first wins.

**Tests.** `two_predecessors_that_let_each_other_in_oust_no_working_successor_of_their_rank` in `crates/host/tests/cluster/names.rs`, and
`a_rank_does_not_oust_a_working_successor_that_an_earlier_release_has_left_without_one` in `crates/host/src/peers/hello.rs`. The test of ranks beside it now runs in format 4.

**Since format 5,** no rank or date decides this, and the tests of ranks that are named here are gone: see [retirement](../retirement.md).
