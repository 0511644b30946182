# A hang-up left a download's hidden file

**Found by** a later check of the clients. No release had such files.

**How it showed.** SIGHUP ended `get` or `cp -r`, and the `.oncekv-*` file stayed for good. So did the partial file of a `backup`, by the same code.

**Cause.** The commands cleaned up only after SIGINT and SIGTERM.

**Fix.** They do after SIGHUP too. A handler would undo `nohup`, so none is set if the signal was ignored at the start, or if `/proc` doesn't tell.

**Cost.** None. SIGKILL still leaves the file.

**Test.** `a_hang_up_ends_a_download_and_leaves_nothing_except_under_nohup`.
