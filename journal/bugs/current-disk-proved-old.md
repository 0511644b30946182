# A disk that had caught up was proved old at its next reboot

**Found by** seed 64829, at 3ebc3205.

**How it showed.** Four ranges waited for `recover`, since two of their disks were "proved old". Only one was old, so the run lay within the fault model.

**Cause.** Twelve seconds earlier, a copy of the other folder had run on a second machine, and had settled an epoch that follows the folder's own. The folder then
returned with its witness, so it stayed in its epoch and asked nobody. It caught up, and the cluster was healthy. After a power cut it asked about that epoch, and a peer
still remembered the copy's as a later one.

**Fix.** Every ping is judged so, and not only a question. A node that hears of a successor to its present epoch opens afresh, as after a snapshot. So it is proved old
while it is old, and catches up in a new epoch.

Having peers forget the copy's epoch would not do: one that loses power before its next checkpoint remembers it again.

**Test.** `a_folder_that_has_caught_up_after_its_copy_ran_is_not_taken_for_old_at_its_next_reboot`.
