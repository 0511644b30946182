# A download changed who may read a file, and couldn't replace some files

## Who found it

The check of the fixes to the commands.

## How it showed

After `get` or `cp` onto a file with an ACL, the user named in it was shut out, and the file's group could read and write. A file that
is mounted by itself, or another user's in a sticky folder, failed with EBUSY or EPERM after the whole download.

## The cause

The fix for [broken downloads](downloads-destroy-local-files.md) renames a new file over the old. It copied only the mode, whose group bits
are an ACL's mask, ignored a failed `fchown`, and left the folder's default ACL on the new file.

## The fix

The new file gets the old one's group, ACL, security label, mode and owner. If any of that fails, or the rename is refused, the
finished download is copied into the old file, for which room is set aside first. If the copy fails, the download stays beside it.

## Fixes that failed, and wrong guesses

None. Always copying would be simpler, but writes through hard links and shows readers half a file.

## What it cost

Such a file is written twice, and not in one step. If it has other hard links, it is refused.

## Which test shows it

In `crates/cli/tests/cluster/local_files.rs`: `a_download_keeps_a_files_acl_or_its_lack_of_one` and, as root,
`a_download_refills_a_file_that_no_rename_can_replace`. A mounted file was checked by hand.
