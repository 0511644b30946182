# A download overwrote a file that had been renamed meanwhile

**Found by** a later check of the clients.

**How it showed.** `get` wrote over a colleague's file, who saved it meanwhile as editors do. It exited 0, with the value in the editor's backup.

**Cause.** A file whose rights [can't be given to a new one](download-changed-who-may-read.md) is refilled. It was opened for that before the download.

**Fix.** It is opened again at the end, by its name. If nothing has the name by then, the new file takes it.

**Cost.** None.

**Test.** `a_download_refills_the_file_that_has_the_name_at_its_end`.
