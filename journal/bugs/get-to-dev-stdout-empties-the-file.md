# `get KEY /dev/stdout >> FILE` emptied the file

**Found by.** The round's third check of clients and connectors.

**How it showed.** What the file had was gone, with exit 0.

**Cause.** The command opened the path again, and that truncates.

**Fix.** It writes to its own standard output or error. We first meant to append to all of `/proc` and `/dev/fd`, but `/proc/self/cwd/FILE` is an ordinary file.

**That matched four spellings.** The round's fourth check of clients emptied a file through `/proc/self/fd/1`, `/dev/fd/3` and a link to `/dev/stdout`, and saw `cp` add its report to the value.
Now a link is known by the file that it leads to. Another descriptor's path is appended to, and `cp` reports nothing after a value. At first any link under `/proc` was appended to, also `/proc/self/cwd/LINK`, which the next check found.

**Test.** `a_download_replaces_only_the_name_that_it_is_given`, seen to fail.
