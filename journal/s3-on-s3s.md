# S3: how much to leave to `s3s`, and how to keep the store's guarantees

## Refusing what isn't supported

The plan was to check each operation's parsed input for fields that we don't honour. The library's source showed why that
can't be enough. It drops headers that it doesn't know, and routes a subresource that it doesn't know to the plain
operation: `PUT /b/k?renameObject` would empty the object, and `DELETE /b?metadataConfiguration` would delete the bucket.
So `support.rs` lists what each operation may carry, and refuses the rest before any body is read.

The price is that a client's new default header breaks it until we list that. It happened at once: AWS CLI 2.36 names
`x-amz-object-annotation-directive` in every copy. It also reads an object's tags before a multipart copy and gives up on
`NotImplemented`, so `GetObjectTagging` is answered. A loud refusal still seems better than storing in the clear what a
client asked to have encrypted.

## The gaps in 0.14.1

Later releases need a newer Rust. Known beforehand: unsigned `x-amz-` headers, no cap on objects, chunks or presigned
expiry, and Signature Version 2 compared in variable time. Found by reading:

- A form upload with no signature at all is read before it is refused, and may take 5 GB of memory.
- It checks no `Content-MD5` or checksum, and accepts a chunked body that ends before its last chunk.
- Its XML reader skips CDATA, so a batch delete of `a<![CDATA[b]]>` would delete `a`.
- It logs whole requests, and the correct signature of one that was wrongly signed. Its log target is turned off.

Version 2 was refused at first, and so were boto3's default presigned URLs. Now we check it ourselves, for objects only:
it leaves a listing's prefix unsigned, so the holder of such a URL could list any other.

The library also refuses what HTTP allows, such as `Expires: 0`, while parsing fields that we read ourselves. Its hooks
can't change headers, and removing one beforehand breaks the signature. So a request passes through it twice: once for the
signature alone, and once, in path style and without those fields, to be routed and parsed.

## The bucket in `Host`

Under a name that we don't know, `photos.example.com/drafts/plan` may be either style. Refusing every such name is the only
wholly safe rule, but would break each cluster behind a proxy on the day of its upgrade. So one is refused if it begins with
the name of a bucket. That leaves a request for a bucket that doesn't exist, on a cluster where all its client's requests for
real buckets are being refused with the advice to set `s3.domain`.

## Deleting a bucket

It used to remove the record, wait, and put it back if an object had appeared. A put that was slower than the wait got
through, and a crash during the wait lost the bucket. Having the put undo itself could delete another client's write. So the
record is only marked, and a put clears the mark. A put whose write stalls in the store for the whole deletion gets 504, and
leaves its key.

## A failure that only showed once in a few runs

`aws s3 sync` failed with a bare `'ETag'`. The guess was botocore's handling of `Expect: 100-continue`, but a boto3 test
written for that passed, because boto3 1.45 has the fix. AWS CLI 1.46 carries an older copy. hyper sends no `100 Continue`
for an empty body, and that copy then keeps the answer's status line for the next put on the connection, whatever the next
answer says. With boto3 1.43 it reproduced as a hang. Such an answer now closes its connection.

## Conditions

S3 clients compare MD5s; the store compares versions. Teaching the replicas about ETags would put S3 into the log's format.
Instead the front end reads the item, judges it, and writes on the condition that its version is unchanged, up to 16 times.
Unconditional puts and `If-None-Match: *` need no read. A copy onto itself takes the same loop: as a plain read and write,
changing an object's metadata could have undone a put that came between the two.

An SDK's retry of such a write used to be judged anew, and got 412 because its first attempt had succeeded. Now each turn of
the loop has an idempotency key, and a retry that would be refused first asks the store for that key's outcome.

## Multipart uploads

Parts were joined into one value at first, and so written twice. They are now [pieces](large-values.md). Records are written
before their parts and deleted before them. So a part with no record is garbage, and the sweep needs no lock or leader.

## Speed

MD5 runs on the connection's thread up to 64 KiB and on the blocking pool above that. That matches the HTTP API on capped
disks at a mean of 150 KB. At 40 KB, on a machine short of CPU, seven runs gave 89% while loading and 86% while overwriting,
under the goal of 90%; three on a later build gave 96% and 105%. Those runs ranged from 17 to 94 MB/s, so they measured the
machine. Five alternating pairs on six cores that no other test used settled it at 99%: HTTP gave 94.8 to 95.5 MB/s loading
and 97.6 to 98.0 overwriting, and S3 93.7 to 94.7 and 96.0 to 97.2. S3 took 8.6 to 11.0 CPU-seconds a GB a replica while
overwriting, and HTTP 7.3 to 8.2, so it does fall behind where CPU is the limit.
A profile of the first case showed MD5 at 11% of a node's time, and no other S3 function above 0.5%. Moving the
threshold to 8 KiB changed nothing that showed above the noise (93 against 86 MB/s loading, 79 against 85 overwriting).

## Release 0.2.0 against Ceph's suite, and against HTTP

Ceph's [s3-tests](https://github.com/ceph/s3-tests) at `8f0ae7b`, `test_s3.py` and `test_headers.py`, unchanged, against
three `dev` nodes, with one key for all its users:

| Tests | Outcome |
|---|---|
| 240 | Pass |
| 93 | Are skipped by the suite |
| 504 | Use something that gets `NotImplemented` |
| 25 | Put a version 2 signature in a header |
| 7 | Are marked as failing on Ceph too |
| 5 | Need a second account, anonymous access, or the cluster to themselves |
| 9 | Expect another answer: to an odd `Expect` (4), a part named twice, a signed put with no length, a conditional delete of nothing, a `Prefix` left unencoded, or a missing `x-amz-delete-marker` |

| Mean size | HTTP, MB/s | S3, MB/s | Measured on |
|---|---|---|---|
| 150 KB | 101 | 100 | 0.2.0 |
| 40 KB | 98 | 96 | 0.1.0 |

Three nodes, each on its own ext4 disk capped at 100 MiB/s and 3,000 operations a second. 32 clients, taking the nodes in
turn, overwrite 1 GB or more among gets and listings, with no TLS. Figures are from alternating runs.

## The round trips of a completion

It took eleven, and five rounds of syncs. The record and the parts are now read side by side, the timer's receipt is written while a small part is read, and the parts are deleted after the answer.
That leaves five, and four syncs: the timer, the count, the object, and the record's deletion.

The goal was four, and two syncs. The count must follow its timer, or a concurrent attempt would take the upload for one that was cut short long ago. The record must be gone before the answer, or
a listing would still show the upload. One batch would do all four, but across two ranges that takes three rounds of syncs itself.
