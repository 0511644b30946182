# `put` stored a mix of two contents of a file

**Found by** the round's second check of the clients.

**How it showed.** The file was rewritten in place while it was standard input, or its writer put its time back. The command exited 0.

**Cause.** Standard input had none of a file's checks, and those compared only the size and the time.

**Fix.** A regular standard input is read as any file, from where it stands. If the inode's time has moved, the file is read again before its last byte goes. Refusing at once would fail a put whose file had only been renamed.

**Cost.** Each large file is hashed as it is sent.

**Tests.** `a_file_that_is_rewritten_under_its_old_time_is_not_stored_as_a_mix_even_from_standard_input`.
