# A download went into a file that had taken its target's name

**Found by** a later check of the clients, which read [the fix before](download-undoes-chmod.md). No release had this.

**How it showed.** Another user's file, of mode 660, was rotated during a `get`, and a third user's of mode 666 took its name. The download was copied into
that one. And where the user's own successor had mode 600, the download replaced it with 660.

**Cause.** The rights came from the file at the beginning, and the name was used at the end, whatever had it then.

**Fix.** One rule for both the rename and the refill: what has the name at the end must have the rights of the file from the beginning, or those of a
new file if there was none. Otherwise the download fails and changes nothing.

**Rejected.** Requiring the very same file: of two downloads to one path, the later would fail. Choosing either file's rights: each choice had been tried, and
each opens the download to users whom the other file keeps out.

**Cost.** Such a download has to be run again.

**Tests.** `a_file_that_takes_the_name_meanwhile_is_replaced_only_if_it_has_the_same_rights` and
`a_download_refills_the_file_that_has_the_name_at_its_end_unless_that_has_other_rights`. They replace two that expected success beside a successor with other rights.
