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

Refusing Version 2 has a cost: boto3 and AWS CLI 1 still presign with it unless told otherwise. Supporting it would mean
a second signature check of our own, for a scheme that leaves most query parameters unsigned. The refusal names the setting.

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

## Multipart uploads

Keeping an object as a list of parts would write each byte once, but every reader, scan, backup and the HTTP API would have
to know about lists. With a 16 MiB limit an object has at most four parts, so they are joined, and written twice.
Records are written before their parts and deleted before them. So a part with no record is garbage, and the sweep needs no
lock or leader.

## Speed

MD5 runs on the connection's thread up to 64 KiB and on the blocking pool above that. That matches the HTTP API on capped
disks at a mean of 150 KB. At 40 KB, on a machine short of CPU, seven runs gave 89% while loading and 86% while overwriting,
under the goal of 90%; three on a later build gave 96% and 105%. Those runs ranged from 17 to 94 MB/s, so they measured the
machine. Five alternating pairs on six cores that no other test used settled it at 99%: HTTP gave 94.8 to 95.5 MB/s loading
and 97.6 to 98.0 overwriting, and S3 93.7 to 94.7 and 96.0 to 97.2. S3 took 8.6 to 11.0 CPU-seconds a GB a replica while
overwriting, and HTTP 7.3 to 8.2, so it does fall behind where CPU is the limit.
A profile of the first case showed MD5 at 11% of a node's time, and no other S3 function above 0.5%. Moving the
threshold to 8 KiB changed nothing that showed above the noise (93 against 86 MB/s loading, 79 against 85 overwriting).
