# A vouch lost the writes that a bare mount point had taken

**Found by** the round's opening check of replication. n2 started on a bare mount point, and committed puts with n1. n1 died, n2's real disk was mounted,
and the `node vouch` that `status` advised lost 20 of 20 puts.

**Cause.** n3 had stored the other folder's incarnation, and told the real disk of it. That one just took the next, and was excused like any rebooted disk.

**Fix.** A replica that hears of an incarnation that it never took notes that in its ballot, and is not excused until every voter has answered it. It has no gap for that,
or two starts on bare mount points would bar both real disks.

**A fix that fell short.** A real disk that starts twice in doubt passes the other's number without hearing of it. The first try also looked at the incarnation that a peer knew before,
but peers keep that only in memory. So a disk in another's place now leaps over a million numbers.

**Tests.** `a_vouch_does_not_cover_a_disk_in_whose_place_another_folder_has_run`, seen to fail. The model has `--bare`, and loses a commit with either of the flaws `excuse-replaced-disk` and `no-leap`.

**Cost.** Such a range waits for the missing node, even if the other folder acknowledged nothing.
