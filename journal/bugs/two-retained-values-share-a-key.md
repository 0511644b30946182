# Two retained values share one key, and `recover` loses the second

**Found by** the simulator, in two of 2,065 runs of missed moves (seeds 20858 and 64372).

**How it showed.** While a node was down, a document was saved and moved. Another then took its old name, and made the same move. The node replayed the old name's range, and the other two disks were lost. The second document had no name afterwards, though the node had held it.

**Cause.** The save came without its value, and with the only record of those two names, which was the second move's. So the node retained the first document's earlier value under that move's version. When the move itself applied, that key was taken, and the second document was freed.

**Fix.** A value that is not the one which the record names is retained under its own version.

**Test.** `a_value_keeps_a_name_though_an_earlier_one_of_its_old_name_is_retained_for_the_same_move`.

**Cost.** None.
