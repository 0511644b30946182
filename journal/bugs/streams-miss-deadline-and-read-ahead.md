# A slow download was broken off, and a silent one outlasted its deadline

**Found by** the round's opening check of plain use.

**How it showed.** A program that read at 96 kbit/s got `Unavailable` after 6 of 40 MB. With a deadline of 3 s, scans and downloads from a silent node ended after 36 s.

**Cause.** Only scans read ahead, and the deadline covered only an answer's head.

**Fix.** A streamed download reads ahead as a scan does. The deadline bounds each wait for more, beyond the wait that was asked for. Bounding the whole would end every long download.

**Cost.** A download that is not read may take 32 MiB.

**Tests.** `a_download_keeps_moving_while_its_reader_is_busy` and `a_deadline_ends_a_scan_that_has_begun_but_not_a_wait_that_was_asked_for`.
