# `get KEY /dev/stdout >> FILE` emptied the file

**Found by.** The round's third check of clients and connectors.

**How it showed.** What the file had was gone, with exit 0.

**Cause.** The command opened the path again, and that truncates.

**Fix.** It writes to its own standard output or error. Other descriptors' paths are still opened as `cp` opens them. We first meant to append to all of `/proc` and `/dev/fd`, but `/proc/self/cwd/FILE` is an ordinary file.

**Test.** `a_download_replaces_only_the_name_that_it_is_given`, seen to fail.
