# The purge of `ada/` left parts of the key `ada`

**How it showed.** A search of the files found the pieces and the name of that key, if it had been a large value or had had kept versions.

**Cause.** Only the step for bases and receipts knew that a folder covers the key with its name, and it left out that key's history.

**The fix.** Collecting and erasing cover the key and its history too.

**Test.** `the_purge_of_a_folder_erases_the_pieces_and_versions_of_the_key_with_its_name`.
