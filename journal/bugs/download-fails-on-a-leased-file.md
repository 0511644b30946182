# A download failed at once if another process had a lease on its target

**Found by** a later check of the clients. No release had this.

**How it showed.** A process held a write lease on the file, as Samba does. `get` failed with "Resource temporarily unavailable", and changed nothing.

**Cause.** The target is opened without blocking, in case a pipe has taken its name. With a lease, that only asks the holder to let go. Since
[a fix](download-meets-a-successor.md), every failure of that open ended the download.

**Fix.** After that one error, the file is opened again, and that waits.

**Cost.** A holder that doesn't answer delays the download until the kernel breaks its lease, by default for 45 s.

**Test.** `a_download_waits_for_a_files_lease_to_be_given_up`.
