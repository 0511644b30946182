# What a restore refuses, and what a backup must carry

Release 0.2.0 passed a wiped backup, finished one cluster's backup with another's keys, lost the boundaries of irregular
parts, and let a small archive fill memory or the temporary folder. The tests in `crates/cli/tests/cluster/backups.rs` and
`tar_archives.rs` show each. The choices below are about what is right, so none was timed.

| Question | Chosen | Not chosen |
|---|---|---|
| Which cluster does a plan belong to? | The id drawn at founding, checked at the start, after each part and at the end | The nodes' URLs: a new cluster often has the old one's. They are used only where 0.2.0 gives no id. A sample of keys' versions: overwrites would refuse the right cluster |
| Is a file of zeros an empty archive? | If it has 1,024 bytes, which is 0.1.0's backup of no keys. `restore` also takes 10,240, GNU tar's empty archive, and a backup that would have that size gets one more block | Refusing all: those two must restore. Having `check-backup` pass 10,240 too: a small backup by an earlier release can have that size |
| How do part boundaries come back? | As the runs of the value's manifest, with their sizes at the start of the put's body | A longer attribute: 8 KiB holds about 900 of 10,000 sizes. A new header: it would take 100 KB, and an old node would ignore it |
| Where does the archive keep them? | In the attribute `s3-part-sizes`, under the checksum | A new field: either 0.2.0 would call the archive damaged, or no checksum would cover it |
| How is a pipe read twice? | Its bytes are copied as they come, while the first reading judges them | A decompressed copy first, as before: a few KB of zstd give 1 GiB |
| A large file with several hard links? | The archive is read again for each name | A temporary copy, as before: a sparse file can claim 1 TiB |
| `/srv/a` in another program's tar? | `srv/a`, as in 0.2.0 and `tar -x`, with a warning and `--exact-names` | 0.1.0's `/srv/a` by default: it would change the keys a second time |
| A purge ends a backup's scan? | A file is begun again. A pipe fails | Going on from the last key: the archive would no longer be one point in time |

## A pipe beside a purge

A purge must erase what the backup's scan still needs, and a pipe can't be begun again. These were reasoned, and none was built. The backup fails, and says why.

| Option | Against |
|---|---|
| The purge waits for scans that are being read | A slow reader puts off the erasure without limit |
| The purge spares a scan that keeps no dead blob | Its snapshot still shows deleted names and small values, and one overwrite in its span ends it anyway |
| Write the archive to `TMPDIR` first | It needs the room that the pipe was meant to save |
| Go on with a new scan if the keys that were written are unchanged | It works only on a cluster that nobody writes to |
| Go on with a new scan, and withdraw in the archive what has changed | The only complete answer. But a restore from a pipe has stored those values by then, and must remember every key to take them back; and `tar -x` would give deleted keys |
