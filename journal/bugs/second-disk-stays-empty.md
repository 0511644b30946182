# A second disk of the only host stayed empty

**Found by** the round's opening check of the operator's tools.

**How it showed.** A cluster of one machine got a second disk. No replica moved to it, and puts got 507 once the first was full.

**The cause.** Balance doesn't move a leader away while all the other members are swamped, since one of them would have to lead first.
"All the other members" was also true of a range that has none.

**The fix.** The rule applies only to ranges with other members. A sole replica hands over to its successor. No other fix was tried.

**The cost.** None.

**Test.** `a_second_disk_of_the_only_host_gets_its_share`.
