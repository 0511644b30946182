# A refill left no room for a checkpoint

**Found by** the simulator (seed 9006051), and traced in seed 9512185 of release 0.7.0.

**How it showed.** An empty node's flash was nearly full of values on their way to drives. While a sorted file was being made, a copy added 64 KB of rows, and a checkpoint then found 122 bytes free.

**Cause.** A copy asked whether the index was short, which leaves out files that are being made. And it took each row for 512 bytes.

**Fix.** Each step of a copy gives its rows' real size, and waits while such a file may have taken the room.

**Test.** `a_copy_adds_no_rows_in_the_room_of_a_file_that_is_being_made`.
