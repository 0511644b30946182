# An idle node never stored how far it had heard its peers get

**Found by** a story, when a change to the loop moved its timing.

**How it showed.** A node lost its power 35 s after a put. The other two acknowledged another, and then came back on copies from before both. The first node had heard them
further on, and should have proved the copies old. It didn't, and a get gave the earlier value.

**Cause.** What a node hears is stored with its next checkpoint. That one had begun between the put and the next ping, and an idle node makes no other.

**Fix.** What has been unsaved for 30 s asks for a checkpoint.

**Cost.** One more checkpoint after a node's last write, and one each 30 s while only its peers write.

**Test.** `two_disks_that_are_proved_old_make_no_majority_and_one_real_disk_ends_the_wait`, in the seeds where the checkpoint falls so.
