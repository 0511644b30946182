# A slow backup's scan was closed as idle

**Found by** a run of backups to pipes beside a crowd, in one run of three.

**How it showed.** The backup broke off, with no purge and no failure. Three runs beside a crowd didn't show it again. This did: one node of 512 MiB, a pipe that
isn't read for 20 s, and a client that overwrites 20 MB of other keys every 0.3 s, and leaves a listing of them open each time.

**Cause.** A page that was being sent used its scan every 5 s. A node whose pins are crowded closes a scan that has been idle for 2 s, though it does that to spare
backups. One that is short of memory waits 3 or 8 s, but each touch read an entry, so it waited in the crowd's lines, and the next pause began only then.

**Fix.** One pace for the front ends and for `backup --since`, `Cursor::TOUCH_EVERY`, which is within the shortest of those times. The front ends ask for a page beyond
the scan's end, which the node answers at once.

**Cost.** A scan whose page takes over 0.75 s to send costs a small call that often, and a message to each of its parts every 1.5 s. A reader that has stalled now
keeps its scan until the store breaks its pin, or its connection is closed for silence.

**Test.** `a_scan_that_is_being_sent_is_used_every_second_however_slow_the_store`.
