# `cp -r` from the store stopped at one file that it had to refuse

**Found by** a later check of the clients. No release had this.

**How it showed.** Another user's file with two hard links was in the way. The command failed there, and no rerun copied the keys after it.

**Cause.** It skipped a file that was refused as its download began. [A fix](download-undoes-chmod.md) had moved this refusal to the end.

**Fix.** A failure at either end skips the file, and only a full disk or quota stops the command.

**Cost.** None.

**Test.** The end of `a_download_refills_a_file_that_no_rename_can_replace`.
