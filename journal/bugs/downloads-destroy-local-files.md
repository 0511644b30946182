# Downloads destroyed local files, and `cp -r` stopped at a closed folder

## Who found it

The round's opening check of the HTTP API, the Rust client and the data commands. The part that followed up leads added the broken
download.

## How it showed

A download that broke left 3 MB of the new value in place of the old file. `cp -r` into a tree made by `cp -al` changed
yesterday's copy too, and hung on a named pipe. An upload gave up at the first folder that it couldn't read. With `--json`, what
was skipped was named in plain text.

## The cause

Targets were opened with `O_TRUNC`. The walk's errors were passed on. Warnings knew nothing of `--json`.

## The fix

A download goes to a hidden file beside its target, which gets the old file's permissions and owner, is synced if it replaces one,
and is then renamed. A failure or Ctrl-C deletes it. Only a pipe or a device that the user names is written to directly. A folder
that can't be read is skipped and named. With `--json`, every command's warnings are JSON.

## Fixes that failed, and wrong guesses

The first test used a path too long to open, since root reads any folder. The walk opened it all the same.

## What it cost

Replacing a file takes room for both, a sync, and the right to write to its folder. Extended attributes of the old file are not
kept. After `kill -9` a hidden `.oncekv-*` file stays.

## Which test shows it

In `crates/cli/tests/cluster/transfers.rs`: `a_broken_download_leaves_the_old_file`,
`a_download_replaces_only_the_name_that_it_is_given` and `cp_goes_on_past_a_folder_that_it_cant_read`.
The first fails if a download writes straight to its file.
