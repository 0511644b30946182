# `get KEY new/.` made a file `new`

**Found by** a later check of the clients.

**How it showed.** With no folder `new`, the command succeeded. The same check saw a download by root drop setuid bits and `user.*` attributes.

**Cause.** Only a final `/` counted as naming a folder, and making a path absolute drops a final `/.`.

**Fix.** Both count, so the command fails as `cp` does.

**Left as it is.** Setuid, setgid and `user.*` attributes still go, and the manual now says so. Bytes from the network should not inherit the
right to run as a file's owner, and such attributes mostly describe the old contents.

**Cost.** None.

**Test.** The end of `a_download_replaces_only_the_name_that_it_is_given`.
