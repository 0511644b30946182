# A read of an often moved value broke off

**Found by** the round's opening check of versions, listings and readers, in release 0.5.0.

**How it showed.** It ended at 15 of 48 MiB, after 1,010 moves and a delete. One move and a purge would do as well.

**Cause.** A reader's keep-alive covers the name that it reads. A bundle's record drops former names when it is full, and in a purge.

**Fix.** A record that has dropped a name waits for all the keep-alives that are there once it is unwanted, and doesn't ask their scans. Its mark is `keeper == object`, which
such records mostly had already, so there is no new format. Naming the bundle in a keep-alive would have served reads, but not scans.

**Cost.** Such a value's pieces stay until unrelated readers and scans have ended. A scan that gets its own keep-alive only after that look is still asked by name, and may get 410.

**Test.** `a_reader_ends_its_read_though_the_record_has_dropped_the_name_that_it_reads`.
