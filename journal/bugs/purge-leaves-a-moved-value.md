# `purge --prefix` left a value that had been moved into the prefix

A value of 600 bytes was saved as `inbox/1`, moved to `users/ada/note`, and deleted. `purge --prefix users/ada/` said OK, and a search of the files
still found the value. It lay in the outdated row of `inbox/1`, since the index holds small values, edits and attributes itself, and the purge dropped
only the prefix's outdated rows.

Now any purge drops the outdated rows of all items. So one for a prefix may rewrite most of the index. That cost has not been measured at full size.
To keep the saving, the store would have to remember each old name of a value, also after the value is deleted.

The story `the_purge_of_a_prefix_erases_a_small_value_from_under_the_name_that_it_was_moved_from` fails without the fix.
