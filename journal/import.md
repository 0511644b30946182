# An import is a copy whose source speaks S3

**Problem.** From a versioned MinIO bucket, rclone brought 201 of 601 versions, reset every date, dropped the tags and changed a multipart ETag. S3 has no way to give a
version its date or its place, so no outside tool can do better.

## Where the rows come in

| Option | Verdict |
|---|---|
| Put each version in turn, with its date and id in headers | It is what [restores gave up](restore-as-a-copy.md): each site derives its own history, and a kill leaves an old version current |
| Write a backup, and restore that | It needs room for the whole bucket, and a repeat reads everything again |
| Stage among other keys, and install a key only if it has no row | No lock, and nothing can be destroyed. But a repeat can't add a version to a key, so there is no cutover |
| **Lock the bucket as a copy, and seal a round every so often** | Chosen. The node, its formats and its routes are unchanged, and the simulator already draws all that it sends |

The price is that the bucket is read-only meanwhile, and must have nothing of its own. Merging two histories has no right answer, so that is refused before the lock.

**It keeps no notes.** A row's id is a hash of the source's id, date, ETag and size, and its version has a boot that no node has. So a later run compares the two listings, and
tells its own rows from any that a client wrote just before the lock. Resuming and repeating are one path. The source's ids can't be kept, as ours have 128 bits.

**A repeat only adds.** Whatever would take a row from a key waits for `--overwrite`, even in a bucket with no versioning, where that is every change. A source that has been emptied
by mistake must not empty its copy.

**It unlocks only a whole bucket.** The first version promoted it though objects had been left out, as a restore does. One write of a client then made the stale objects final.

**Rounds double from 1 s to 30 s.** A seal visits every range of the bucket, so one for each page would be slow in a large one. One for the whole would resume from nothing.

## Dates

A date has only seconds, and a client may bring one from the source. Three things keep it from holding for another value.

- Values of one key in one second [share their date](stamps.md).
- Each get carries `If-Unmodified-Since` with the value's own date. A source that refuses that knows of a value which it no longer lists. oncekv does; MinIO can't.
- The promotion notes a blind span from the start of the run, for writes that came after their key was listed.

Marking every null version as shared would also cover a value that the source overwrote within its second, and forgot. But no imported object of a plain bucket would ever get a 304 by its date,
and the source itself passed that condition. It is left so.

## The client

`object_store` lists no versions and reads no tags. It, `reqwest` and `rusty-s3` all parse a URL, which makes `a/../b` into `b`: another object, silently. So the import has `hyper`'s
own client, and signs with the arithmetic by which the S3 API checks signatures.

## What real stores did

| Store | Surprise | Now |
|---|---|---|
| MinIO | `NextKeyMarker` is the key and a note of its own. The key at a page's end went on without its older versions, and was then listed twice | The last key of each kind waits for the next page |
| oncekv | A page has its markers after its versions, and dates have whole seconds. Values from the HTTP API have ETags that are not hexadecimal | It asks what follows each marker, unless the dates or the page show the order. Such an ETag is replaced, and counted |
| SeaweedFS 4.18 | That question needs a prefix. A `HEAD` of a part gives the whole size. A null version is always "the latest". A folder's object is both deleted and readable | A prefix; a `GET`; a `HEAD` of the object decides; it is left out |

Amazon S3 has not been tried. Its documents say that a get counts tags only for a key that may read them, so the import asks for every version's tags.

## Cost

MinIO, three nodes and the import shared three cores of a machine whose load was 130 to 380, with all data in memory. So these show only the order of size. Each cell has its runs, in seconds.

| Bucket | Import | Its own CPU | Repeat | `--verify` | `rclone copy`, 32 at a time |
|---|---|---|---|---|---|
| 20,000 objects of 8 KiB | 25, 30 | 9.2, 9.4 | 5.0, 6.1 | 20, 29 | 56 |
| 1,000 of 1 MiB | 14, 22 | 7.5, 7.3 | 3.9, 4.0 | 9, 11 | 13 |
| One of 1 GiB, in 16 parts | 13 | 5.7 | | | |

It held at most 141 MB. The 601 versions took 4 to 5 s in a build for development. The import reads each version back, and rclone doesn't. One object's parts, and one key's versions,
are read in turn, so a single large object goes no faster than MD5 on one core. Nothing has been tuned.
