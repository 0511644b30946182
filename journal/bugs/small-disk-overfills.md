# A small disk among larger ones lacks values that were accepted

**Found by** the simulator's crowding runs. It is open.

**How it shows.** Bursts of writes fill the smallest of three disks. Ninety seconds later, that node still lacks a value.

**Cause.** Not traced. Leaders probably go by a report of its room that is out of date.

**Meanwhile** the crowding runs have only equal disks. Let `suit_crowding` keep the drawn sizes once this is fixed.

**Test.** `a_small_disk_among_larger_ones_holds_all_that_was_accepted`, which is expected to fail.
