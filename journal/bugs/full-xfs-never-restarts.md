# A node on a full XFS never started again

**Found by** the round's opening check of what the product assumes of its surroundings.

**How it showed.** Another program had taken the free space. The node served until it was restarted, and then waited for ever, with 14 MiB
free and its ballast unspent.

**Cause.** Each start reserves the whole journal again. That is free on ext4. XFS first sets aside the whole length of the call, even where
the file has its blocks.

**Fix.** A file that exists is reserved 1 MiB at a time, and a refusal doesn't count if the file has as many blocks as it needs. That also
lets a file with holes be filled in again on an XFS with less room than the file's length. The ballast had the opposite mistake: it counted
as held by its length, which a sparse copy of a folder keeps.

**Rejected.** Not asking at all if the count of blocks suffices. It includes the file system's own records, so a small hole could hide.

**Cost.** Up to 256 calls in place of one, off the loop.

**Tests.** `a_file_is_reserved_again_where_there_is_room_only_for_what_it_lacks`, which imitates XFS since mounting one needs root, and
`a_ballast_that_was_copied_without_its_blocks_gets_them_again`.
